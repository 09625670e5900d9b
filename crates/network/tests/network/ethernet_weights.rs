//! Classes that share an Ethernet switch's output by their weights.

use crate::study::*;

/// Each of the first few endpoints sends so many packets to endpoint 3, in the class of its own number.
fn floods(packets: &[u32], weights: &str) -> Study {
    let flow = |(from, packets): (usize, &u32)| {
        let ends = format!("endpoints = {{ first = {from}, count = 1 }}, to = [3], class = {from}");
        format!(
            "{{ kind = 'incast', {ends}, messages = 1, arrivals = 'together', size = '{}B' }}",
            1200 * packets
        )
    };
    ethernet(&switch(4))
        .with(&format!("router = {{ queue = '4MB', {weights} }}\ntransport.window = '4MB'"))
        .with(&format!("traffic = [{}]", Vec::from_iter(packets.iter().enumerate().map(flow)).join(", ")))
}

/// When each flow is done, in packets' times.
fn ends<const N: usize>(outcome: &Outcome) -> [f64; N] {
    std::array::from_fn(|flow| {
        outcome.real(&format!("traffic/{flow}/message_latency_ps/max")) / PACKET_PS as f64
    })
}

#[test]
fn classes_that_all_wait_get_their_shares_and_then_what_the_others_leave() {
    for buffer in
        ["", "router.forwarding = 'cut-through'", "transport = { kind = 'roce', retransmit_after = '1ms' }"]
    {
        // The three get 1/8, 3/8 and 4/8 until the last is done. Then the first two get 1/4 and 3/4.
        let outcome = floods(&[400, 600, 400], "class_weights = [1, 3, 4]").with(buffer).run();
        for (end, expected) in ends::<3>(&outcome).into_iter().zip([1400.0, 1200.0, 800.0]) {
            assert_near(end, expected, 0.01);
        }
    }
    let strict = ends::<2>(&floods(&[100, 100], "trimming = false").run());
    let weighted = ends::<2>(&floods(&[100, 100], "class_weights = [4, 1]").check());
    for (end, expected) in strict.into_iter().chain(weighted).zip([200.0, 100.0, 125.0, 200.0]) {
        assert_near(end, expected, 0.03);
    }
}

#[test]
fn the_shares_are_of_bytes_and_an_idle_class_saves_nothing_up() {
    let outcome = floods(&[], "class_weights = [1, 1]").with(
        "traffic = [
            { kind = 'incast', endpoints = { first = 0, count = 1 }, to = [3], size = '1200kB', messages = 1, arrivals = 'together' },
            { kind = 'incast', endpoints = { first = 1, count = 1 }, to = [3], size = '200B', messages = 1000, arrivals = 'together', \
              class = 1, start = '30us' },
        ]",
    );
    // The short packets are as many bytes as 200 full ones.
    assert_near(ends::<2>(&outcome.run())[1], 400.0, 0.02);
}

#[test]
fn weights_that_are_missing_or_out_of_range_are_refused() {
    for weights in ["[1]", "[]", "[1, 0]", "[1, 1001]", "[1, 1, 1, 1, 1, 1, 1, 1, 1]"] {
        let refusal = floods(&[1, 1], &format!("class_weights = {weights}")).build().err().unwrap();
        assert_eq!(refusal.key, "router.class_weights", "{weights}");
    }
}
