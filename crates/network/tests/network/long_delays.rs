//! Times and counts that follow from a scenario are never cut to fit.

use crate::study::*;

#[test]
fn a_reduction_of_over_an_hour_takes_its_whole_time() {
    let study = switch(2)
        .with("host.reduce_rate = '1Mbps'\nrouter.buffer = '8MiB'\ntransport = { mtu = '1MiB', window = '8MiB' }")
        .traffic("kind = 'allreduce', algorithm = 'recursive-doubling', size = '1GB'");
    assert_near(study.run().real("traffic/0/iteration_time_ps"), 8000e12, 0.001);
}

#[test]
fn a_pass_of_inference_of_over_an_hour_takes_its_whole_time() {
    let entry =
        "kind = 'inference', layers = 1, hidden = 8192, requests = 1, rate = 1, prompt = 131072, output = 1";
    let first_token = |flops| {
        let study = switch(2).with(&format!("host.flops = {flops}")).traffic(entry);
        study.run().real("traffic/0/time_to_first_token_ps/max")
    };
    assert_near(first_token("1e10"), 100.0 * first_token("1e12"), 0.02);
}

#[test]
fn a_replay_of_over_4_gib_counts_in_full() {
    let study = mesh("[2]")
        .with(UNRELIABLE)
        .with("router.buffer = '1GiB'\nlinks = { bandwidth = '800Gbps', latency.local = '100ms', retry = true }")
        .with("links.slow = [{ routers = [0, 1], bit_error_rate = 1e-5 }]")
        .flow(0, 1, "arrivals = 'together', messages = 1000, size = '1200B'");
    let run = study.run();
    let [bytes] = run.rows("links", ["wire_bytes"]).pop().unwrap();
    // The link is busy until a latency before the end, at a byte in 10 ps.
    assert_near(bytes as f64, (run.real("completion_time_ps") - 1e11) / 10.0, 0.001);
}
