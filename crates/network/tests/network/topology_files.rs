//! The topology files of other programs: each gives the network that its edge list gives.

use warpsim_model::{FromScenario, LpId, Model};
use warpsim_network::with_model;

use crate::study::Study;

pub fn graph(text: &str) -> Study {
    Study::new("topology = { kind = 'graph', file = 'wiring' }")
        .traffic("kind = 'alltoall', size = '9000B'")
        .file(text)
}

/// The links, and when each message arrives.
pub fn behaviour(study: &Study) -> (Vec<[u64; 3]>, Vec<[u64; 3]>) {
    let outcome = study.with("output.records = ['messages']").check();
    (
        outcome.rows("links", ["router", "kind", "to"]),
        outcome.rows("messages", ["source", "destination", "delivered_ps"]),
    )
}

#[track_caller]
pub fn assert_same(text: &str, edge_list: &str) {
    assert_eq!(behaviour(&graph(text)), behaviour(&graph(&edge_list.replace(' ', "\n"))));
}

pub fn names(study: &Study) -> Vec<String> {
    let network = study.clone().build().unwrap();
    let lps: u32 = network.layout().iter().map(|segment| segment.lps).sum();
    let mut names = Vec::from_iter((0..lps).map(|lp| with_model!(network, |model| model.name(LpId(lp)))));
    names.sort();
    names
}

pub fn warnings(text: &str) -> String {
    let mut study = graph(text);
    study.build().unwrap();
    study.warnings.iter().map(|warning| warning.to_string()).collect()
}

#[track_caller]
pub fn assert_refused(text: &str, cause: &str) {
    let refusal = graph(text).build().err().expect(cause);
    assert!(refusal.key == "topology.file" && refusal.problem.contains(cause), "{cause}: {refusal}");
}

pub const INFINIBAND: &str = r#"ibwarn: [1] a warning
#
# Topology file
#
vendid=0x2c9
switchguid=0xb(b)
Switch	40 "S-0b"		# "top" enhanced port 0 lid 2 lmc 0
[1]	"H-02"[1](21) 		# "node10 mlx5_0" lid 4 2xHDR
[7]	"S-0a"[7]		# "bottom" lid 1 4xNDR
[8]	"S-0a"[8]		# "bottom" lid 1 4xQDR
[41]	"H-0c"[1](c1) 		# "Mellanox Technologies Aggregation Node" lid 9 4xHDR

Switch	40 "S-0a"		# "bottom" base port 0 lid 1 lmc 0
[1]	"H-01"[1](11) 		# "node9 mlx5_0" lid 3 4xEDR
[2]	"H-01"[2](12) 		# "node9 mlx5_0" lid 5 4xHDR
[7]	"S-0b"[7]		# "top" lid 2 4xNDR
[8]	"S-0b"[8]		# "top" lid 2 4xQDR

caguid=0x1
Ca	2 "H-01"		# "node9 mlx5_0"
[1](11) 	"S-0a"[1]		# lid 3 lmc 0 "bottom" lid 1 4xEDR
[2](12) 	"S-0a"[2]		# lid 5 lmc 0 "bottom" lid 1 4xHDR

Ca	1 "H-02"		# "node10 mlx5_0"
[1](21) 	"S-0b"[1]		# lid 4 lmc 0 "top" lid 2 2xHDR

Ca	1 "H-0c"		# "Mellanox Technologies Aggregation Node"
[1](c1) 	"S-0b"[41]		# lid 9 lmc 0 "top" lid 2 4xHDR
"#;

#[test]
fn ibnetdiscover_gives_each_cable_once_at_its_rate_and_an_endpoint_for_each_port_of_an_adapter() {
    assert_same(INFINIBAND, "0,1,,400Gbps 0,1,,32Gbps 0,e0,,100Gbps 0,e1,,200Gbps 1,e2,,100Gbps");
    let expected =
        ["endpoint 0 (node9 mlx5_0/1)", "endpoint 1 (node9 mlx5_0/2)", "endpoint 2 (node10 mlx5_0)"];
    assert_eq!(names(&graph(INFINIBAND)), [&expected[..], &["router 0 (bottom)", "router 1 (top)"]].concat());
}

#[test]
fn infiniband_nodes_that_share_a_description_go_by_their_ids() {
    let text = INFINIBAND.replace("\"top\"", "\"bottom\"");
    assert_eq!(names(&graph(&text))[3..], ["router 0 (S-0a)", "router 1 (S-0b)"]);
}

pub const HPCC: &str = "5 2 4\n3 4\n0 3 100Gbps 500ns 0\n1 3 25Gb/s 1us 0.000\n4 2 100Gbps 500ns 0\n3 4 400Gbps 0.001ms 0\n\nA note.\n";

#[test]
fn an_ns3_topology_has_only_its_switches_as_routers() {
    assert_same(HPCC, "3,e0,500ns 3,e1,1us,25Gbps 4,e2,500ns 3,4,1us,400Gbps");
    assert_eq!(warnings(HPCC), "");
    assert!(warnings(&HPCC.replace("0.000", "0.01")).contains("line 4: the error rates"));
    assert!(warnings(&HPCC.replace("A note.", "3 4 1Gbps 1ns 0")).contains("line 8: as in ns-3"));
}

const SIMAI: &str = "7 2 2 1 8 H100\n4 5 6\n\
    0 4 2400Gbps 25ns 0\n1 4 2400Gbps 25ns 0\n2 5 2400Gbps 25ns 0\n3 5 2400Gbps 25ns 0\n\
    0 6 100Gbps 1us 0\n1 6 100Gbps 1us 0\n2 6 100Gbps 1us 0\n3 6 100Gbps 1us 0\n";

#[test]
fn simais_nvswitches_become_the_scale_up_switches_of_servers() {
    let servers = |bandwidth| {
        format!("servers = {{ endpoints = 2, scale_up = {{ bandwidth = '{bandwidth}', latency = '50ns' }} }}")
    };
    let fabric = graph("6,e0,1us\n6,e1,1us\n6,e2,1us\n6,e3,1us");
    assert_eq!(behaviour(&graph(SIMAI)), behaviour(&fabric.with(&servers("2400Gbps"))));
    assert_eq!(behaviour(&graph(SIMAI).with(&servers("1Gbps"))), behaviour(&fabric.with(&servers("1Gbps"))));
}

#[test]
fn dot_has_chains_subgraphs_defaults_and_kinds_of_node() {
    let text = r#"/* two tiers */ graph fabric {
        edge [bandwidth="200Gb/s"]
        { node [function=host]; h0; h1 }
        subgraph cluster_top { edge [latency_ns=7]; {"leaf 1" leaf2} -- top }
        h0:eth1 -- "leaf 1":swp1 [color=red]
        h1 -- leaf2 -- "leaf 1" [bandwidth="25Gbps"]
        h0 -- h1 [style=invis]
    }"#;
    assert_same(text, "0,2,7ns,200Gbps 1,2,7ns,200Gbps 0,e0,,200Gbps 1,e1,,25Gbps 1,0,,25Gbps");
}

#[test]
fn edges_there_and_back_in_a_directed_graph_are_one_link() {
    assert_same("digraph { 1 -> 2 -> 1; 2 -> 3; e0 -> 1 -> e0; 3 -> e1 }", "1,2 2,3 1,e0 3,e1");
    let parallel = graph("graph { 1 -- 2 -- 1 }").with("topology.both_ways = 'two-cables'");
    assert_eq!(behaviour(&parallel), behaviour(&graph("1,2\n1,2")));
    assert_same("strict graph { 1 -- 2 -- 1 }", "1,2");
}

pub const GRAPHML: &str = r#"<?xml version="1.0" encoding="UTF-8"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key id="d0" for="node" attr.name="type"><default>switch</default></key>
  <key id="d1" for="node" attr.name="name"/>
  <key id="d2" for="edge" attr.name="latency_us"><default>0.2</default></key>
  <key id="d3" for="edge" attr.name="bandwidth"/>
  <graph edgedefault="directed">
    <node id="n0"><data key="d1">west</data></node>
    <node id="n1"><data key="d1">east &amp; co</data></node>
    <node id="n2"><data key="d0">host</data><data key="d1">a</data></node>
    <node id="n3"><data key="d0">host</data><data key="d1">b</data></node>
    <edge source="n0" target="n1"><data key="d2">1.5</data><data key="d3">5GB/s</data></edge>
    <edge source="n1" target="n0"><data key="d2">1.5</data><data key="d3">5GB/s</data></edge>
    <edge source="n2" target="n0"/>
    <edge source="n1" target="n3"/>
  </graph>
</graphml>"#;

#[test]
fn graphml_has_labels_defaults_and_kinds_of_node() {
    assert_same(GRAPHML, "1,0,1.5us,40Gbps 1,e0,200ns 0,e1,200ns");
    assert_eq!(
        names(&graph(GRAPHML)),
        ["endpoint 0 (a)", "endpoint 1 (b)", "router 0 (east & co)", "router 1 (west)"]
    );
}

const HTSIM: &str = "# two pods\nNodes 4\nTiers 3\nPodsize 2\n\n\
    Tier 0\nDownlink_speed_Gbps 200\nRadix_Down 2\nRadix_Up 2\nDownlink_Latency_ns 100\nSwitch_Latency_ns 0\n\n\
    Tier 1\nDownlink_speed_Gbps 100\nRadix_Down 1\nRadix_Up 4\nDownlink_Latency_ns 200\n\n\
    Tier 2\nDownlink_speed_Gbps 25\nRadix_Down 4\nDownlink_Latency_ns 300\nBundle 2\n";

#[test]
fn an_htsim_topology_is_wired_tier_by_tier() {
    let hosts = (0..4).map(|host| format!("{},e{host},100ns,200Gbps ", host / 2));
    let up = ["0,2", "0,3", "1,4", "1,5"].map(|link| format!("{link},200ns "));
    let top = ["2,6", "2,8", "3,7", "3,9", "4,6", "4,8", "5,7", "5,9"]
        .map(|link| format!("{link},300ns,25Gbps ").repeat(2));
    assert_same(HTSIM, &String::from_iter(hosts.chain(up).chain(top)));
    assert!(warnings(&HTSIM.replace("Latency_ns 0", "Latency_ns 9")).contains("`router.delay` holds"));
}

#[test]
fn an_anynet_line_may_begin_with_a_node() {
    assert_same("node 0 router 0\nnode 1 router 1\nrouter 0 router 1", "0,1 0,e0 1,e1");
}

#[test]
fn a_prefix_marks_the_endpoints_of_a_file_that_has_names() {
    for text in ["h10 e1\nh9 e0\ne0 e1", "graph { h10 -- e1; h9 -- e0 -- e1 }"] {
        let study = graph(text).with("topology.endpoint_prefix = 'h'");
        assert_eq!(names(&study), ["endpoint 0 (h9)", "endpoint 1 (h10)", "router 0 (e0)", "router 1 (e1)"]);
        assert_eq!(
            study.with("topology.endpoint_prefix = 'x'").build().err().unwrap().key,
            "topology.endpoint_prefix"
        );
    }
}

#[test]
fn a_named_host_has_an_endpoint_for_each_of_its_links() {
    let text = "graph { node [function=host]; a; b; node [function=leaf]; x -- y; b -- x; a -- y; a -- x }";
    assert_same(text, "0,1 1,e0 0,e1 0,e2");
    assert_eq!(names(&graph(text))[..3], ["endpoint 0 (a/1)", "endpoint 1 (a/2)", "endpoint 2 (b)"]);
}

#[test]
fn format_overrides_what_a_file_begins_like() {
    let tabs = graph("router 0\trouter 1\t7ns");
    assert!(tabs.clone().build().is_err());
    assert_eq!(behaviour(&tabs.with("topology.format = 'csv'")), behaviour(&graph("0,1,7ns")));
}

#[test]
fn a_topology_that_is_cut_short_or_malformed_is_refused_with_the_cause() {
    for (text, expected) in [
        (INFINIBAND.split("caguid").next().unwrap().into(), "line 8: the file has no node \"H-02\""),
        (INFINIBAND.replacen("\"S-0a\"[8]", "\"S-0a\"[7]", 1), "line 10: an earlier line has another cable"),
        (INFINIBAND.replace("4xQDR", "4xZDR"), "line 10: `ZDR` is not a speed"),
        (
            HPCC.replace("5 2 4", "5 2 9").replace("A note.", ""),
            "line 1: the file declares 9 links but has 4",
        ),
        (HPCC.replace("4 2 100", "4 0 100"), "line 5: endpoint 0 already hangs on router 3"),
        (SIMAI.replace("2 5 2400", "2 4 2400"), "line 5: this NVLink does not fit servers of 2"),
        (HTSIM.replace("Radix_Down 4", "Radix_Down 6"), "line 19: `Radix_Down` is 6, but 4 links come up"),
        (HTSIM.split("Tier 2").next().unwrap().into(), "declares 3 tiers and has 2"),
        (HTSIM.replace("Radix_Up 4", "Radix_Up 16000000"), "the tree has over"),
        (GRAPHML.replace("target=\"n3\"", "target=\"n4\""), "line 15: its target, `n4`, is not a node"),
        (GRAPHML.replace("5GB/s", "5"), "line 12: its `bandwidth`: \"5\" has no known unit"),
        (GRAPHML.replace("</graphml>", ""), "it is not XML"),
        ("graph {\n a -- ;\n}".into(), "line 2: expected a statement or `}` in column 4"),
        ("graph { a -- b [latency=5] }".into(), "the edge from `a` to `b`: its `latency`"),
        (format!("graph {}", "{".repeat(100_000)), "nested more than 8 deep"),
    ] {
        assert_refused(&text, expected);
    }
}

#[test]
fn a_bandwidth_that_no_link_has_changes_nothing_and_may_be_left_out() {
    let bare = Study::whole(
        "topology = { kind = 'graph', file = 'wiring' }\nrouter = { delay = '30ns', buffer = '1MiB' }",
    )
    .file("0,1,5us,400Gbps\n0,e0,10ns,200Gbps\n1,e1,10ns,200Gbps")
    .traffic("kind = 'uniform', size = '64KiB', load = 0.9, duration = '100us'");
    let seen = |study: &Study| (study.clone().build().unwrap().describe(), behaviour(study));
    for bandwidth in ["10Gbps", "800Gbps"] {
        assert_eq!(seen(&bare.with(&format!("links.bandwidth = '{bandwidth}'"))), seen(&bare));
    }
    assert_eq!(bare.file("0,e0,10ns,200Gbps\n0,e1,10ns").build().err().unwrap().key, "links.bandwidth");
}

#[test]
fn named_routers_that_look_like_hosts_get_a_warning_with_their_prefix() {
    let star = "from,to\ngpu01,leaf\ngpu02,leaf\ngpu03,leaf";
    assert!(warnings(star).contains("`endpoint_prefix = \"gpu\"`"));
    assert_eq!(warnings(&format!("{star}\ngpu01,gpu02")), "");
    assert_eq!(warnings("from,to\n0,1\n0,2\n0,3"), "");
    for key in ["topology.endpoint_prefix = 'gpu'", "topology.endpoints_per_router = 1"] {
        let mut study = graph(star).with(key);
        study.build().unwrap();
        assert!(study.warnings.is_empty(), "{key}");
    }
}

#[test]
fn a_speed_of_400g_is_in_gigabits_and_a_rack_called_4g_is_no_speed() {
    assert_same("from,to,speed\n0,1,400G\n1,2,2.5 G", "from,to 0,1,400Gbps 1,2,2.5Gbps");
    assert_same("from,to,rack\n0,1,4G", "0,1");
}

#[test]
fn probes_faults_and_slow_links_take_an_endpoints_name() {
    let named = graph("from,to\ngpu1,leaf\ngpu2,leaf\ngpu3,leaf").with("topology.endpoint_prefix = 'gpu'");
    let with = |keys: &str, endpoint| named.with(&keys.replace("WHICH", endpoint));
    let probe = "output.probes = [{ endpoint = WHICH }]";
    let slow = "links.slow = [{ endpoint = WHICH, factor = 0.5 }]";
    let fault = "faults = [{ kind = 'link-down', endpoint = WHICH, at = '0us', repair_at = '1us' }]";
    for keys in [probe, slow, fault] {
        assert_eq!(behaviour(&with(keys, "'gpu2'")), behaviour(&with(keys, "1")));
        assert_eq!(with(keys, "'gpu4'").build().err().unwrap().problem, "there is no endpoint gpu4");
    }
}
