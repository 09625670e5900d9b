//! A job has the precision, the memory and the GPUs that its machine can give it.

use crate::study::*;

const TRAINING: &str = "kind = 'training', layers = 1, hidden = 256, sequence = 128, batch = 1";
const SERVING: &str =
    "kind = 'inference', layers = 1, hidden = 256, requests = 1, rate = 1, prompt = 512, output = 1";

fn on(machine: &str) -> Study {
    let keys = "transport.mtu = '8MiB'\nrouter.buffer = '64MiB'\noutput.sample_every = '1s'";
    switch(8).with(UNRELIABLE).with(keys).with(&format!("servers.machine = '{machine}'"))
}

#[test]
fn an_a100_does_not_compute_in_fp8() {
    let deepseek =
        "preset = 'deepseek-v3', experts = 8, parallel = { expert = 1, pipeline = 1 }, endpoints.count = 1";
    for job in [TRAINING, SERVING] {
        let refusal = on("dgx-a100").traffic(&format!("{job}, precision = 'fp8'")).build().err();
        assert_eq!(refusal.map(|it| it.key).as_deref(), Some("traffic.0.precision"));
        for (machine, falls_back) in [("dgx-a100", true), ("dgx-h100", false)] {
            let [mut preset, wide] = ["", ", precision = 'bf16'"]
                .map(|more| on(machine).traffic(&format!("{job}, {deepseek}{more}")));
            assert_eq!(
                preset.run().json["traffic"] == wide.run().json["traffic"],
                falls_back,
                "{machine}: {job}"
            );
            preset.build().unwrap();
            assert_eq!(preset.warnings.iter().any(|it| it.problem.contains("FP8")), falls_back);
        }
    }
}

#[test]
fn fp8_halves_the_time_of_a_services_products_and_of_reading_its_weights() {
    let first_token = |prompt: u32, precision: &str| {
        let entry = SERVING.replace("512", &format!("{prompt}, precision = '{precision}'"));
        switch(2)
            .with("host.flops = 1e12")
            .traffic(&entry)
            .run()
            .count("traffic/0/time_to_first_token_ps/max")
    };
    let weights = 12 * 256 * 256;
    assert_eq!(first_token(512, "bf16") - first_token(512, "fp8"), 512 * weights);
    assert_eq!(first_token(1, "bf16") - first_token(1, "fp8"), 200 * weights);
}

#[test]
fn a_batch_has_no_more_requests_than_there_is_memory_for_their_caches() {
    let (weights, cache) = (2 * 12 * 256 * 256, 2 * 512 * (100 + 20));
    let job = "kind = 'inference', layers = 1, hidden = 256, requests = 12, rate = 1e12, prompt = 100, output = 20, \
               endpoints.count = 1";
    let served = |memory: u64, batch: u32| {
        let study = switch(2).with(&format!("host = {{ flops = 1e12, memory = '{memory}B' }}"));
        study.traffic(&format!("{job}, batch = {batch}")).run().real("traffic/0/requests_per_second")
    };
    assert_eq!(served(weights + 3 * cache, 12), served(1 << 40, 3));
    assert!(served(weights + 3 * cache, 12) < served(1 << 40, 12));
}

#[test]
fn a_services_groups_stay_in_servers_that_they_fit_or_else_the_run_says_so() {
    let servers = "servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '500ns' } }";
    for (keys, ranks, is_split) in [
        ("parallel.tensor = 3", 12, false),
        ("experts = 3, parallel.expert = 3, prefill.count = 3", 3 + 9, false),
        ("parallel.tensor = 3, endpoints.count = 16", 15, true),
        ("parallel.tensor = 8", 16, true),
    ] {
        let run =
            switch(16).with(servers).with("host.flops = 1e12").traffic(&format!("{SERVING}, {keys}")).run();
        assert_eq!((run.count("traffic/0/ranks"), run.warns_of("split_group")), (ranks, is_split), "{keys}");
    }
}

#[test]
fn jobs_that_can_compute_at_once_on_one_gpu_have_a_warning() {
    let (first, traffic) = (format!("{TRAINING}, name = 'a'"), "kind = 'allreduce', size = '1KiB'");
    for (others, warns) in [
        (vec![TRAINING.to_owned()], true),
        (vec![SERVING.to_owned()], true),
        (vec![format!("{SERVING}, endpoints = {{ first = 1, count = 2 }}")], false),
        (vec![traffic.to_owned()], false),
        (vec![format!("{traffic}, name = 'b', after = 'a'"), format!("{TRAINING}, after = 'b'")], false),
        (vec![format!("{TRAINING}, after = 'a'"); 2], true),
    ] {
        let entries = format!("traffic = [{{ {first} }}, {{ {} }}]", others.join(" }, { "));
        assert_eq!(on("dgx-h100").with(&entries).run().warns_of("shared_gpus"), warns, "{entries}");
    }
}

/// What `warpsim check` says of a preset on so many H100s, with the codes of its warnings.
fn described(gpus: u32, keys: &str) -> String {
    let mut study = Study::new("topology = { kind = 'fat-tree', radix = 40, tiers = 3 }")
        .with("servers.machine = 'dgx-h100'\ntransport.mtu = '1MiB'\nrouter.buffer = '8MiB'")
        .with(UNRELIABLE)
        .traffic(&format!("kind = 'training', endpoints.count = {gpus}, {keys}"));
    let network = study.build().unwrap();
    let design = network.warnings();
    let codes = Vec::from_iter(design.iter().map(|it| it.code));
    format!("{} {codes:?}", warpsim_model::FromScenario::describe(&network).join("\n"))
}

#[test]
fn a_preset_rounds_its_batch_to_what_its_schedule_and_the_memory_need() {
    let deepseek = described(3584, "preset = 'deepseek-v3', parallel.expert = 32");
    assert!(deepseek.contains("15680") && deepseek.contains("dualpipe"), "{deepseek}");
    for (gpus, batch) in [(8192, 2048), (8960, 2240), (8064, 3024)] {
        let llama = described(gpus, "preset = 'llama3-405b'");
        assert!(llama.contains(&format!("batch of {batch}")) && !llama.contains("out_of_memory"), "{llama}");
    }
}

#[test]
fn the_keys_of_a_gpu_that_no_entry_reads_are_reported() {
    let host = "host = { flops = 1e12, attention_flops = 1e12, memory = '1GB', memory_bandwidth = '1GB/s', \
                library.overlap_cost = 0.1 }";
    let all = ["flops", "attention_flops", "memory", "memory_bandwidth", "library.overlap_cost"]
        .map(|it| format!("host.{it}"));
    for (entry, expected) in [
        ("kind = 'allreduce', size = '1KiB'", &all[..]),
        (SERVING, &[all[1].clone(), all[4].clone()]),
        (TRAINING, &[]),
        (&format!("{TRAINING}, expert_skew = 1"), &["traffic.0.expert_skew".to_owned()]),
    ] {
        let mut study = switch(2).with(host).traffic(entry);
        study.build().unwrap();
        study.ignored.retain(|key| !key.starts_with("links.latency"));
        assert_eq!(study.ignored, expected, "{entry}");
    }
}

#[test]
fn a_presets_batch_grows_to_suit_dualpipe_where_only_that_fits() {
    for (gpus, batch) in [(4096, 15360), (8192, 16384), (15360, 15360)] {
        let job = described(gpus, "preset = 'deepseek-v3'");
        assert!(job.contains(&format!("batch of {batch}")) && !job.contains("out_of_memory"), "{job}");
    }
}
