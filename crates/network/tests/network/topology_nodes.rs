//! Every node and cable of a file is in the network once, or is named in a message.

use crate::topology_files::{
    GRAPHML, HPCC, INFINIBAND, assert_refused, assert_same, behaviour, graph, names, warnings,
};

#[test]
fn nodes_that_a_graph_declares_apart_are_not_merged() {
    assert_refused("graph { 1 -- R2; R2 -- R1; R1 -- 3 }", "`1` and `R1` would be one node");
    assert_refused(&GRAPHML.replace("west", "r1").replace("east &amp; co", "r01"), "`r1` and `r01`");
}

#[test]
fn a_hash_that_may_be_part_of_a_name_is_refused() {
    for rows in [
        "Spine,Leaf #1,10G",
        "Spine,Leaf #A,10G",
        "Spine,Leaf#a",
        "Spine,Rack #1 ToR",
        "Spine,Leaf #A",
        "Spine,Leaf # 1",
        "Leaf #1,Spine",
    ] {
        assert_refused(&format!("From,To,Speed\n{rows}"), "line 2: `#");
    }
    assert_same("From,To\nx,\"y #1\" #2\nx,z # 2 of them, soon\nx,zz # ports 1,2", "0,1 0,2 0,3");
    assert_same("r0,r1#uplink\nr0,e0 # 1\nr1,e1 #2", "0,1 0,e0 1,e1");
}

#[test]
fn any_of_a_nodes_attributes_may_say_that_it_is_a_host() {
    let with = |attributes| format!("graph {{ a [role=host]; b [{attributes}]; a -- x; b -- x }}");
    assert_same(&with("role=host, type=\"model-8\""), "0,e0 0,e1");
    assert_same(&with("type=\"model-8\", role=host"), "0,e0 0,e1");
    assert_refused(&with("role=compute, type=switch"), "both `compute` and `switch`");
    assert_same("graph { node [kind=leaf]; e0 [kind=\"\"]; e1 [kind=\"\"]; e0 -- x -- e1 }", "0,e0 0,e1");
}

#[test]
fn a_host_without_a_cable_is_named_and_the_others_keep_their_numbers() {
    let text = "graph { x; node [kind=host]; a; b; c; a -- x; c -- x }";
    assert_eq!(names(&graph(text)), ["endpoint 0 (a)", "endpoint 2 (c)", "router 0 (x)"]);
    assert!(warnings(text).contains("`b` has no link"));
    assert!(warnings(&HPCC.replace("5 2 4", "6 2 4")).contains("endpoint 5 has no link"));
    assert!(warnings(&format!("{INFINIBAND}\nHca 1 \"spare\"")).contains("`spare` has no link"));
}

#[test]
fn a_list_that_has_each_hosts_cable_from_both_ends_gives_it_one_endpoint_or_is_refused() {
    let study = graph("from,to\nleaf,node1\nleaf,node2\nnode1,leaf\nnode2,leaf")
        .with("topology.endpoint_prefix = 'node'");
    assert!(study.clone().build().err().unwrap().problem.contains("the other way round"));
    assert_eq!(
        names(&study.with("topology.both_ways = 'one-cable'")),
        ["endpoint 0 (node1)", "endpoint 1 (node2)", "router 0 (leaf)"]
    );
}

#[test]
fn a_directed_graph_keeps_a_hosts_second_cable_to_one_switch() {
    let with = |edges| format!("digraph {{ h [kind=host]; {edges} }}");
    assert_same(&with("h -> x; h -> x"), "0,e0 0,e1");
    let both_ways = "h -> x [bw=\"10G\"]; h -> x [bw=\"25G\"]; x -> h [bw=\"25G\"]; x -> h [bw=\"10G\"]";
    assert_same(&with(both_ways), "0,e0,10Gbps 0,e1,25Gbps");
}

#[test]
fn graphml_takes_1_for_true() {
    let marked = GRAPHML.replace("<edge ", "<edge directed=\"1\" ");
    assert_eq!(behaviour(&graph(&marked)), behaviour(&graph(GRAPHML)));
}

#[test]
fn an_infiniband_switch_is_priced_with_all_its_ports_but_that_of_its_aggregation_node() {
    let text = INFINIBAND.replace("40 \"S-0b\"", "41 \"S-0b\"");
    let run = graph(&text).with("cost.port.price = 100").run();
    assert_eq!([run.count("inventory/price"), run.count("inventory/max_radix")], [8000, 40]);
}

#[test]
fn dot_has_lists_of_nodes() {
    assert_same("graph { a, b [kind=host]; a, b -- x; x -- y, z:p1:n }", "0,e0 0,e1 0,1 0,2");
}

#[test]
fn only_braces_outside_strings_and_comments_nest_a_dot_graph() {
    let labels = "0 [label=\"{\", xlabel=<<b>{</b>>] /* { */ // {\n".repeat(9);
    assert_same(&format!("graph {{ {labels} 0 -- 1 }}"), "0,1");
    let nested = format!("graph {{ {} 0 -- 1 {} }}", "{ /* } */".repeat(9), "}".repeat(9));
    assert_refused(&nested, "nested more than 8 deep");
}

#[test]
fn a_dot_default_replaces_the_one_before_and_their_number_is_bounded() {
    let with = |default: fn(u32) -> String| {
        format!("graph {{ {} 0 -- 1 }}", String::from_iter((0..300).map(default)))
    };
    assert_same(&with(|nth| format!("edge [latency_ns={nth}] ")), "0,1,299ns");
    assert_refused(&with(|nth| format!("edge [note{nth}=x] ")), "over 256 attributes");
}

#[test]
fn graphml_may_have_a_doctype_whose_entities_are_bounded() {
    let with =
        |doctype: &str| GRAPHML.replace("<graphml ", &format!("<!DOCTYPE graphml {doctype}><graphml "));
    let with_entity = with("[<!ENTITY fast '5GB/s'>]").replace(">5GB/s<", ">&fast;<");
    for text in [with("SYSTEM \"graphml.dtd\""), with_entity] {
        assert_eq!(behaviour(&graph(&text)), behaviour(&graph(GRAPHML)));
    }
    let swollen =
        with(&format!("[<!ENTITY a '{}'>]", "x".repeat(100_000))).replace("west", &"&a;".repeat(100_000));
    assert_refused(&swollen, "its entities");
}

#[test]
fn ibnetdiscovers_own_errors_are_passed_over() {
    let text = format!(
        "src/query_smp.c:100; umad (DR path slid 0) bad status 110; Connection timed out\n{INFINIBAND}"
    );
    assert_eq!(behaviour(&graph(&text)), behaviour(&graph(INFINIBAND)));
}

#[test]
fn a_cable_from_a_switch_to_itself_is_left_out_with_a_warning() {
    for text in ["0,1\n1,1", "digraph { 0 -> 1 -> 1 -> 1 }", "router 0 router 1 50\nrouter 1 router 1"] {
        assert_same(text, "0,1");
        assert!(warnings(text).contains("joins router 1 to itself"), "{text}");
    }
}

#[test]
fn a_numbered_endpoints_second_link_is_refused_with_advice_that_works() {
    assert_refused(&HPCC.replace("4 2 100", "4 0 100"), "cut the file down to one plane");
}

#[test]
fn an_htsim_tree_that_is_too_large_is_refused_by_its_counts() {
    let text = "Nodes 280000\nTiers 2\nTier 0\nRadix_Down 4\nRadix_Up 1\nTier 1\nRadix_Down 70000";
    assert_refused(text, "line 1: a router would have 70000 ports");
}

#[test]
fn hosts_without_cables_shift_no_others_into_another_server() {
    let with_loose = |loose: [u32; 2]| {
        let nodes = (0..6).map(|it| format!("e{it} {};", if loose.contains(&it) { "" } else { "-- 0" }));
        graph(&format!("graph {{ {} }}", String::from_iter(nodes)))
            .with("servers.endpoints = 2")
            .build()
            .err()
    };
    assert!(with_loose([1, 4]).unwrap().problem.contains("endpoint 1 of wiring has no link"));
    assert!(with_loose([2, 3]).is_none());
}
