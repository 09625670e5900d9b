//! How a library chooses a collective's algorithm, what it charges, and what the result says of that.

use crate::study::*;

const LINKS: &str =
    "links = { bandwidth = '400Gbps', latency = { endpoint = '100ns', local = '100ns', global = '250ns' } }
                     router = { delay = '300ns', buffer = '2MiB' }
                     transport.mtu = '64KiB'";

fn tree(spines: u32) -> Study {
    Study::whole(LINKS)
        .with(&format!("topology = {{ kind = 'clos', children = [4, 8], parents = [1, {spines}] }}"))
}

pub fn one_switch(endpoints: u32) -> Study {
    let topology =
        format!("topology = {{ kind = 'mesh', dimensions = [1], endpoints_per_router = {endpoints} }}");
    Study::whole(LINKS).with(&topology)
}

pub fn h100s(servers: u32) -> Study {
    one_switch(8 * servers).with("servers.machine = 'dgx-h100'")
}

pub fn collective(study: &Study, operation: &str, size: &str, more: &str) -> Study {
    study.traffic(&format!("kind = 'collective', operation = '{operation}', size = '{size}'{more}"))
}

/// Its algorithm, and its protocol if it has one.
fn choice(run: &Outcome) -> String {
    let names = ["algorithm", "protocol"].map(|key| run.json["traffic"][0]["collectives"][0][key].as_str());
    Vec::from_iter(names.into_iter().flatten()).join(" ")
}

pub fn micros(run: &Outcome) -> f64 {
    run.real("traffic/0/iteration_time_ps") / 1e6
}

#[test]
fn the_choice_is_the_same_on_any_switched_fabric() {
    let fabrics = [
        tree(1),
        tree(4).with("routing.kind = 'adaptive'\nlinks.latency.global = '20us'"),
        tree(2).with("servers.rails = true"),
    ];
    let servers = ["endpoints = 8", "machine = 'dgx-a100'", "machine = 'dgx-h100'"];
    for servers in servers.map(|keys| format!("servers = {{ {keys} }}")) {
        for operation in ["allreduce", "allgather", "alltoall", "broadcast"] {
            for size in ["1KiB", "64KiB", "4MiB"] {
                let on =
                    |fabric: &Study| choice(&collective(&fabric.with(&servers), operation, size, "").run());
                let expected = on(&one_switch(32));
                fabrics.iter().for_each(|fabric| {
                    assert_eq!(on(fabric), expected, "{operation} of {size} in\n{fabric}")
                });
            }
        }
    }
}

#[test]
fn a_larger_broadcast_is_never_quicker() {
    for operation in ["broadcast", "reduce"] {
        let times = ["1KiB", "32KiB", "512KiB", "2MiB", "8MiB", "32MiB"]
            .map(|size| micros(&collective(&h100s(4), operation, size, "").run()));
        assert!(times.is_sorted(), "{operation}: {times:?}");
    }
}

#[test]
fn an_all_to_all_pays_for_its_nic_only_what_leaves_the_server() {
    let [whole, one_short] = [32, 31].map(|ranks| {
        micros(&collective(&h100s(4), "alltoall", "64MiB", &format!(", endpoints.count = {ranks}")).run())
    });
    assert_near(one_short, whole, 0.1);
}

#[test]
fn mpi_goes_by_its_thresholds() {
    for (ranks, operation, size, algorithm) in [
        (8, "allreduce", "2KiB", "recursive-doubling"),
        (8, "allreduce", "2049B", "rabenseifner"),
        (6, "allreduce", "2049B", "rabenseifner"),
        (6, "allreduce", "193KiB", "ring"),
        (8, "allgather", "80KiB", "bruck"),
        (8, "allgather", "81KiB", "ring"),
        (8, "alltoall", "2KiB", "bruck"),
        (8, "alltoall", "256KiB", "direct"),
        (8, "alltoall", "257KiB", "pairwise"),
        (8, "broadcast", "12KiB", "binomial"),
        (8, "broadcast", "13KiB", "multi-ring"),
    ] {
        assert_eq!(choice(&collective(&one_switch(ranks), operation, size, "").run()), algorithm, "{size}");
    }
    assert_eq!(
        choice(&collective(&h100s(1).with("host.library = 'mpi'"), "allreduce", "1MiB", "").run()),
        "rabenseifner"
    );
}

/// The times are those that NVIDIA, Stas Bekman, CoreWeave and Oracle published: see docs/hardware.md.
#[test]
fn machines_take_about_their_measured_times() {
    let rack = one_switch(72).with("servers.machine = 'gb200-nvl72'");
    for (study, operation, size, measured, chosen) in [
        (h100s(1), "allreduce", "16KiB", 19.0, "ring ll"),
        (h100s(1), "allreduce", "256MiB", 1092.0, "nvls simple"),
        (h100s(1), "allgather", "256MiB", 729.0, "ring simple"),
        (h100s(1), "alltoall", "256MiB", 764.0, "direct simple"),
        (h100s(2), "allreduce", "512MiB", 2433.0, "nvls-tree simple"),
        (rack, "allreduce", "1GiB", 3109.0, "nvls simple"),
    ] {
        let run = collective(&study, operation, size, "").run();
        assert_near(micros(&run), measured, 0.2);
        assert_eq!(choice(&run), chosen);
        if operation == "allreduce" {
            assert_near(run.real("completion_time_ps") / 1e6, micros(&run), 0.05);
        }
    }
}

#[test]
fn a_ring_pays_a_launch_its_hops_and_its_share_of_the_port() {
    let study = one_switch(4).with(
        "servers = { endpoints = 4, scale_up = { bandwidth = '100GB/s', latency = '100ns' } }
         host.library = { launch = '5us', hop = '0ns', share = 0.5 }",
    );
    let time = |study: &Study, size| micros(&collective(study, "allgather", size, "").run());
    assert_near(time(&study, "4MB"), 5.0 + 3.0 * 20.0, 1e-6);
    assert_near(time(&study.with("host.library.hop = '2us'"), "4B"), 5.0 + 3.0 * 2.1, 1e-4);
}

#[test]
fn a_slow_fabric_slows_a_collective_that_has_costs() {
    let time = |spines| {
        let study = tree(spines).with("servers.machine = 'dgx-h100'\nrouting.kind = 'adaptive'");
        micros(&collective(&study, "allreduce", "128MiB", "").run())
    };
    assert!(time(1) > 2.0 * time(4));
}

#[test]
fn a_key_overrides_its_machine() {
    let run = |keys| collective(&h100s(1).with(keys), "allreduce", "256MiB", "").run();
    assert_eq!(choice(&run("servers.scale_up.reduction = false")), "ring simple");
    assert_near(micros(&run("host.library.launch = '1007170ns'")) - micros(&run("")), 1000.0, 1e-6);
    assert_near(micros(&run("servers.scale_up.bandwidth = '225GB/s'")) / micros(&run("")), 2.0, 0.1);
}

#[test]
fn in_network_in_one_server_is_the_scale_up_switchs_or_is_said_to_do_nothing() {
    let study = collective(
        &h100s(1).with("router.reduction = true"),
        "allreduce",
        "1MiB",
        ", algorithm = 'in-network'",
    );
    assert_eq!(choice(&study.run()), "nvls simple");
    let mut unable = study.with("servers.scale_up.reduction = false");
    unable.build().unwrap();
    assert!(
        unable.ignored.contains(&"traffic.0.algorithm".to_owned())
            && choice(&unable.run()).starts_with("ring")
    );
    let refusal = collective(&unable, "allreduce", "1MiB", ", algorithm = 'nvls'").build().err().unwrap();
    assert_eq!(refusal.key, "traffic.0.algorithm");
}

#[test]
fn trees_on_rails_end_for_any_number_of_servers_and_survive_rollbacks() {
    for servers in [1, 2, 3, 5] {
        for (algorithm, size) in [("rail-tree", "1B"), ("rail-tree", "9MB"), ("nvls-tree", "9MB")] {
            let study = collective(
                &h100s(servers),
                "allreduce",
                size,
                &format!(", iterations = 2, algorithm = '{algorithm}'"),
            );
            let run = if servers == 3 { study.check() } else { study.run() };
            assert_eq!(
                (run.count("traffic/0/collective_count"), run.count("traffic/0/unfinished_ranks")),
                (2, 0)
            );
        }
    }
}

#[test]
fn servers_keep_an_alltoall_off_the_spines() {
    let time = |spines, keys| {
        let study = tree(spines).with("servers = { machine = 'dgx-h100', rails = true }").with(keys);
        micros(&collective(&study, "alltoall", "16MiB", "").run())
    };
    assert_eq!(time(1, ""), time(4, ""));
    assert!(time(1, "servers.scale_up.forwarding = false") > 2.0 * time(1, ""));
}

#[test]
fn axes_fill_all_of_a_chips_links() {
    for (kind, dimensions, ranks, links) in [
        ("torus", "[16]", 16.0, 2),
        ("torus", "[4, 4, 4]", 64.0, 6),
        ("hyperx", "[8]", 8.0, 7),
        ("mesh", "[8]", 8.0, 1),
    ] {
        let study = Study::whole(LINKS).with(&format!(
            "topology = {{ kind = '{kind}', dimensions = {dimensions}, endpoints_per_router = 1 }}
             links.bandwidth = {{ endpoint = '{}Gbps', local = '400Gbps' }}",
            400 * links
        ));
        for (operation, laps) in [("allreduce", 2.0), ("allgather", 1.0), ("reduce-scatter", 1.0)] {
            let run = collective(&study, operation, "60MB", "").run();
            let excess = micros(&run) / (laps * 60e6 * (ranks - 1.0) / ranks / (50e3 * f64::from(links)));
            assert!(choice(&run) == "axes" && (1.0..1.3).contains(&excess), "{excess} in\n{study}");
        }
    }
}

#[test]
fn only_a_group_that_fills_a_box_goes_by_axes() {
    let study = Study::whole(LINKS)
        .with("topology = { kind = 'torus', dimensions = [4, 4], endpoints_per_router = 1 }");
    let of = |size, list| {
        choice(&collective(&study, "allgather", size, &format!(", endpoints.list = {list}")).run())
    };
    assert_eq!(of("1MiB", "[5, 6, 7, 9, 10, 11]"), "axes");
    assert_eq!(of("1MiB", "[5, 6, 7, 8, 9, 10]"), "ring");
    assert_eq!(of("1KiB", "[5, 6, 7, 9, 10, 11]"), "bruck");
}

#[test]
fn a_collective_uses_all_planes_though_flows_keep_to_their_paths() {
    let roce = "router = { kind = 'ethernet', delay = '300ns' }\ntransport.kind = 'roce'";
    for fabric in [roce, "router = { delay = '300ns', buffer = '128KiB' }"] {
        let study = Study::whole(fabric).with(
            "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 6 }
             links = { bandwidth = '50Gbps', latency.endpoint = '500ns' }",
        );
        let time = |study: &Study| micros(&collective(study, "allreduce", "12MiB", "").run());
        assert_near(time(&study) / time(&study.with("topology.planes = 8")), 8.0, 0.1);
    }
}

#[test]
fn the_result_lists_each_kind_of_collective_with_its_bus_bandwidth() {
    let run = collective(&h100s(2), "allreduce", "100MB", ", group_size = 8, iterations = 3").run();
    let only = |key| run.count(&format!("traffic/0/collectives/0/{key}"));
    assert_eq!(["bytes", "ranks", "count"].map(only), [100_000_000, 8, 6]);
    assert_near(only("bus_bandwidth_bps") as f64, 8e8 * 1.75 / micros(&run) * 1e6, 1e-6);
    assert!(run.text.contains("among 8 ranks, by nvls and simple"), "{}", run.text);
}

#[test]
fn a_job_names_an_algorithm_for_each_operation() {
    let job = |algorithm| {
        h100s(2).traffic(&format!(
            "kind = 'training', layers = 1, hidden = 512, sequence = 128, batch = 2, sharding = 'full', \
             parallel = {{ tensor = 8, data = 2 }}, algorithm = {algorithm}"
        ))
    };
    let run = job("{ allgather = 'bruck', reduce-scatter = 'direct' }").run();
    let list = run.json["traffic"][0]["collectives"].as_array().unwrap();
    for (operation, algorithm) in [("allgather", "bruck"), ("reduce-scatter", "direct")] {
        assert_eq!(list.iter().find(|it| it["operation"] == operation).unwrap()["algorithm"], algorithm);
    }
    assert_eq!(job("{ alltoall = 'ring' }").build().err().unwrap().key, "traffic.0.algorithm");
    let mut unused = job("{ broadcast = 'tree' }");
    unused.build().unwrap();
    assert_eq!(unused.ignored.last().unwrap(), "traffic.0.algorithm.broadcast");
}
