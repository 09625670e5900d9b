//! Memory that one block of LPs has freed is there for the others.

use crate::program::Program;

const MIB: u64 = 1 << 20;

/// One job after another, each in another group.
#[test]
fn workers_add_little_memory_to_a_run_whose_load_moves_on() {
    let mut scenario = r#"
        topology = { kind = "dragonfly", groups = 33, routers_per_group = 16, endpoints_per_router = 16, global_links_per_router = 2 }
        links = { bandwidth = "200Gbps", latency = { endpoint = "25ns", local = "50ns", global = "500ns" } }
        router = { delay = "100ns", buffer = "64KiB" }
        transport = { mtu = "256B", header = "32B", window = "16KiB", retransmit_after = "1s" }
    "#
    .to_owned();
    for job in 0..10 {
        let endpoints = format!("endpoints = {{ first = {}, count = 256 }}", 256 * job);
        scenario += "[[traffic]]\nkind = 'alltoall'\nsize = '512B'\ngroup_size = 256\n";
        scenario += &format!("{endpoints}\nstart = '{}ms'\n", 2 * job);
    }
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("jobs.toml");
    std::fs::write(&path, scenario).unwrap();
    let [sequential, parallel] = ["--sequential", "--workers 2 --optimism none --checkpoint-every 1h"]
        .map(|flags| Program::warpsim(&path).run(flags).count("total_worker_rss_bytes"));
    assert!(parallel <= sequential + 2 * 10 * MIB, "each block keeps its peak: {parallel} for {sequential}");
}
