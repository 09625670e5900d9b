//! An inference job takes the times that arithmetic and queueing theory give, and sends what `journal/applications.md` says.

use crate::study::*;

/// Two layers' work on a prompt of 100 tokens, at a million million operations a second.
const PREFILL_PS: f64 = 2.0 * (100.0 * 24.0 * 60.0 * 60.0 + 4.0 * 5050.0 * 60.0);
/// The prompt's cache is so many full packets.
const CACHE_PACKETS: u64 = 2 * 100 * 2 * 60 * 2 / 1200;
const FAST_MEMORY: &str = "memory_bandwidth = '1000Tbps'";

fn serving(endpoints: u32, keys: &str) -> Study {
    let entry = format!("kind = 'inference', layers = 2, hidden = 60, endpoints.count = {endpoints}, {keys}");
    switch(16).with(UNRELIABLE).with("host.flops = 1e12\noutput.sample_every = '1s'").traffic(&entry)
}

fn first_token(run: &Outcome, statistic: &str) -> f64 {
    run.real(&format!("traffic/0/time_to_first_token_ps/{statistic}"))
}

/// The mean wait of a lone server at this utilisation, over the time of its service.
fn wait(utilisation: f64, burstiness: f64) -> f64 {
    let rate = utilisation * 1e12 / PREFILL_PS;
    let keys = format!(
        "requests = 200_000, rate = {rate}, burstiness = {burstiness}, prompt = 100, output = 1, batch = 1, {FAST_MEMORY}"
    );
    first_token(&serving(1, &keys).run(), "mean") / PREFILL_PS - 1.0
}

#[test]
fn poisson_requests_wait_as_long_as_pollaczek_and_khinchine_say() {
    for utilisation in [0.3, 0.6, 0.8] {
        assert_near(wait(utilisation, 1.0), utilisation / (2.0 * (1.0 - utilisation)), 0.04);
    }
}

#[test]
fn even_requests_never_wait_and_bursts_wait_nearly_as_long_as_kingman_says() {
    assert_eq!(wait(0.95, 0.0), 0.0);
    assert_near(wait(0.85, 2.0), 0.85 / 0.15 * 4.0 / 2.0, 0.1);
}

#[test]
fn the_first_token_waits_for_the_cache_to_cross_the_fabric() {
    let run = serving(
        2,
        &format!("requests = 1, rate = 1, prompt = 100, output = 3, prefill.count = 1, {FAST_MEMORY}"),
    )
    .check();
    assert_eq!(first_token(&run, "max"), PREFILL_PS + (50_000 + CACHE_PACKETS * PACKET_PS) as f64);
    let later =
        ["min", "max"].map(|statistic| run.count(&format!("traffic/0/time_per_token_ps/{statistic}")));
    assert_eq!(later, [101, 102].map(|context| 2 * (24 * 60 * 60 + 4 * context * 60)));
}

#[test]
fn a_batch_reads_the_weights_once_and_each_request_s_cache() {
    for batch in [1, 4] {
        let keys = format!("requests = 8, rate = 1e12, prompt = 1, output = 500, batch = {batch}");
        // An element takes 400 ps by default, and the mean context has 251 tokens.
        let pass = 2 * 400 * (12 * 60 * 60 + batch * 251 * 120);
        assert_near(serving(1, &keys).run().real("traffic/0/time_per_token_ps/mean"), f64::from(pass), 0.005);
    }
}

#[test]
fn prompts_that_wait_share_a_pass_up_to_its_tokens() {
    // The first of five goes alone. Each time is in passes of one prompt.
    for (tokens, ends) in [(50, 1 + 2 + 3 + 4 + 5), (250, 1 + 3 + 3 + 5 + 5), (400, 1 + 4 * 5)] {
        let keys = format!(
            "requests = 5, rate = 1e11, burstiness = 0, prompt = 100, output = 1, batch_tokens = {tokens}, {FAST_MEMORY}"
        );
        assert_near(first_token(&serving(1, &keys).run(), "mean"), f64::from(ends) / 5.0 * PREFILL_PS, 1e-5);
    }
}

#[test]
fn each_kind_of_parallelism_and_each_instance_adds_to_the_rate() {
    for split in ["tensor = 1", "tensor = 2", "pipeline = 2", "expert = 2"] {
        let keys = format!(
            "requests = 800, rate = 1e12, prompt = 100, output = 1, batch = 2, experts = 2, experts_per_token = 1, parallel.{split}, {FAST_MEMORY}"
        );
        let run = serving(4, &keys).with("links.bandwidth = '1000Tbps'").run();
        assert_near(run.real("traffic/0/requests_per_second"), 4e12 / PREFILL_PS, 0.03);
    }
}

#[test]
fn every_token_is_summed_and_routed_in_each_layer_and_every_cache_moves_once() {
    let keys = "requests = 30, rate = 1e5, burstiness = 3, prompt = 100, output = 6, experts = 4, algorithm = 'ring', \
                parallel = { tensor = 2, expert = 2 }, prefill.random = 8, decode.random = 4";
    let run = serving(16, keys).with("output.records = ['messages']").check();
    // A rank that has no tokens sends single bytes.
    let sent: u64 = run.rows("messages", ["bytes"]).into_iter().flatten().filter(|&bytes| bytes > 1).sum();
    // Of a token's 120 bytes, each of two allreduces moves twice as many, and each of two all-to-alls as many.
    assert_eq!(sent, 30 * (105 * 2 * 6 * 120 + CACHE_PACKETS * 1200));
    assert_eq!(run.count("traffic/0/unanswered_requests"), 0);
}

#[test]
fn skewed_experts_lower_the_rate_by_the_busiest_one_s_share() {
    let seconds = |skew| {
        let keys = format!(
            "requests = 2000, rate = 1e12, prompt = 100, output = 1, batch = 40, experts = 4, experts_per_token = 1, expert_skew = {skew}, parallel.expert = 4, {FAST_MEMORY}"
        );
        1.0 / serving(4, &keys)
            .with("links.bandwidth = '1000Tbps'")
            .run()
            .real("traffic/0/requests_per_second")
    };
    let experts = 2.0 * 100.0 * 16.0 * 60.0 * 60.0 / PREFILL_PS;
    assert_near(seconds(1) / seconds(0), 1.0 + (4.0 * 0.48 - 1.0) * experts, 0.01);
}

#[test]
fn lengths_are_drawn_from_a_distribution() {
    let keys = "requests = 5000, rate = 1e4, prompt.cdf = 'x', output.cdf = 'x', decode.count = 1";
    let run = serving(2, keys).file("1 0\n20 1\n").run();
    assert_near(run.real("bytes_delivered"), 5000.0 * 11.0 * 480.0, 0.03);
    assert_near(
        run.real("traffic/0/tokens_per_second") / run.real("traffic/0/requests_per_second"),
        11.0,
        0.03,
    );
}

#[test]
fn a_request_whose_cache_is_lost_leaves_the_job_unfinished() {
    let study =
        serving(2, "requests = 10, rate = 1e3, burstiness = 0, prompt = 1, output = 2, prefill.count = 1");
    let run = study.fault("kind = 'router-down', router = 0, at = '6500us'").run();
    assert_eq!((run.count("traffic/0/unanswered_requests"), &run.json["outcome"]), (3, &"unfinished".into()));
}

#[test]
fn a_service_that_does_not_fit_is_refused_by_key() {
    for (keys, key) in [
        ("rate = 0", "rate"),
        ("rate = 1, burstiness = -1", "burstiness"),
        ("rate = 1, batch = 0", "batch"),
        ("rate = 1, parallel.tensor = 9", "parallel"),
        ("rate = 1, parallel.tensor = 4, prefill.count = 2", "parallel"),
        ("rate = 1, parallel.context = 2", "parallel.context"),
        ("rate = 1, prefill.count = 8", "prefill"),
        ("rate = 1, prefill.count = 2, decode.count = 4", "decode"),
    ] {
        let refusal = serving(8, &format!("requests = 1, prompt = 1, output = 1, {keys}")).build().err();
        assert_eq!(refusal.map(|invalid| invalid.key), Some(format!("traffic.0.{key}")));
    }
}

/// A memory with room for the weights of a rank that has one layer or both, and for so many caches of 110 tokens.
fn with_room(study: &Study, layers: u64, caches: u64) -> Study {
    study.with(&format!("host.memory = '{}B'", layers * (24 * 60 * 60 + caches * 110 * 240 + 100)))
}

#[test]
fn an_instance_never_holds_more_caches_than_fit() {
    for (endpoints, layers, roles) in [
        (1, 2, "parallel.pipeline = 1"),
        (2, 1, "parallel.pipeline = 2"),
        (9, 2, "decode.count = 1"),
        (10, 1, "parallel.pipeline = 2, decode.count = 2"),
    ] {
        // Reading weights takes most of a pass, so requests gain by sharing one.
        let keys = format!(
            "requests = 8, rate = 1e12, prompt = 10, output = 100, memory_bandwidth = '1Gbps', {roles}"
        );
        for caches in [1, 2, 3] {
            let run = with_room(&serving(endpoints, &keys), layers, caches).check();
            assert!(!run.warns_of("out_of_memory") && run.count("traffic/0/unanswered_requests") == 0);
            // The last request has room only after so many others have had their 99 later tokens, one after another.
            let earlier = (8_u64.div_ceil(caches) - 1) as f64;
            let least = earlier * 99.0 * run.real("traffic/0/time_per_token_ps/min");
            assert!(first_token(&run, "max") > least, "{caches} caches with {roles}");
        }
    }
}

#[test]
fn ample_memory_delays_no_request() {
    let study = serving(
        6,
        "requests = 8, rate = 1e6, prompt = 100, output = 10, decode.count = 2, parallel.pipeline = 2",
    );
    let [free, ample] = [study.run(), with_room(&study, 1, 8).run()];
    assert_eq!(first_token(&free, "mean"), first_token(&ample, "mean"));
}

#[test]
fn every_request_is_answered_however_tight_the_memory() {
    for split in ["tensor = 2", "pipeline = 2", "expert = 2"] {
        for (roles, memory) in [("batch = 3", 100), ("decode.count = 2", 100), ("prefill.count = 2", 180)] {
            let keys = format!(
                "requests = 60, rate = 1e6, prompt.cdf = 'x', output.cdf = 'x', experts = 2, parallel.{split}, {roles}"
            );
            let study = serving(6, &keys).file("1 0\n60 1\n");
            let run = study.with(&format!("host.memory = '{}B'", (memory + 60) * 1000)).check();
            assert_eq!(run.count("traffic/0/unanswered_requests"), 0, "{keys}");
        }
    }
}
