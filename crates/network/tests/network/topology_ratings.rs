//! A link has the latency and the bandwidth that its file gives it, whatever the format.

use crate::topology_files::{GRAPHML, HPCC, assert_refused, assert_same, behaviour, graph, warnings};

/// A link with these columns or attributes, as an edge list, in DOT and in GraphML.
fn in_each_format(given: &[(&str, &str)]) -> [String; 3] {
    let each = |write: fn(&(&str, &str)) -> String| String::from_iter(given.iter().map(write));
    [
        format!("from,to{}\n0,1{}", each(|it| format!(",{}", it.0)), each(|it| format!(",{}", it.1))),
        format!("graph {{ 0 -- 1 [{}] }}", each(|(name, value)| format!("{name:?}={value:?} "))),
        format!(
            "<graphml>{}<graph><node id='0'/><node id='1'/><edge source='0' target='1'>{}</edge></graph></graphml>",
            each(|(name, _)| format!("<key id='{name}'/>")),
            each(|(name, value)| format!("<data key='{name}'>{value}</data>"))
        ),
    ]
}

#[test]
fn a_links_speed_and_latency_are_found_by_name_in_every_format() {
    for (given, expected) in [
        (&[("bandwidth", "25Gbps"), ("bandwidth_used", "10Gbps")][..], "0,1,25Gbps"),
        (&[("latency", "1us"), ("latency_jitter", "5ns")], "0,1,1us"),
        (&[("Port Speed", "10G"), ("prop_delay", "1us")], "0,1,10Gbps,1us"),
        (&[("lat", "51.5"), ("cap", "blue"), ("line_rate_pct", "50")], "0,1"),
        (&[("Data Rate (Gb/s)", "10")], "0,1,10Gbps"),
        (&[("Speed", "10G"), ("Max Speed", "400G")], "0,1,10Gbps"),
    ] {
        for text in in_each_format(given) {
            assert_same(&text, expected);
            assert!(!warnings(&text).contains("is left out"), "{text}");
        }
    }
}

#[test]
fn what_only_looks_like_a_speed_or_a_latency_is_left_out_with_a_warning() {
    for given in [("Peak traffic", "1.2 Gbps"), ("Hold Time", "2ms"), ("label", "10G")] {
        for text in in_each_format(&[given]) {
            assert!(warnings(&text).contains(&format!("`{}` is left out", given.0)), "{text}");
            assert_same(&text, "0,1");
        }
    }
}

#[test]
fn a_name_that_may_mean_a_links_speed_is_refused_in_every_format() {
    for (given, cause) in [
        (&[("capacity", "25Gbps"), ("rate", "10Gbps")][..], "both `capacity` and `rate`"),
        (&[("Negotiated Speed", "10GbE")], "`Negotiated Speed` may be the link's bandwidth"),
        (&[("queueing_delay", "3us")], "`queueing_delay` may be the link's latency"),
    ] {
        in_each_format(given).iter().for_each(|text| assert_refused(text, cause));
    }
}

/// The values are those that Graphviz's `gvpr` shows for each graph.
#[test]
fn dot_gives_an_edge_the_attributes_that_graphviz_does() {
    for (text, expected) in [
        ("graph { edge [bw=\"10G\"]; 0 -- 1 [bw=\"\"]; 1 -- 2 }", "0,1 1,2,10Gbps"),
        ("strict graph { {0 2} -- {1}; 1 -- 0 [bw=\"10G\"] }", "0,1,10Gbps 2,1"),
        ("graph { subgraph s { edge [bw=\"10G\"] } 0 -- 1; subgraph s { 1 -- 2 } }", "0,1 1,2,10Gbps"),
        ("graph { subgraph s { 0 } 1 -- subgraph s { 2 } }", "1,0 1,2"),
        ("graph { 0 -- 1 [key=x]; 0 -- 1 [key=y]; 1 -- 0 [key=x] [bw=\"10G\"] }", "0,1,10Gbps 0,1"),
        ("graph { 0 -- 1 [bw=\"1\" + \"0\\\nG\"] }", "0,1,10Gbps"),
    ] {
        assert_same(text, expected);
    }
}

#[test]
fn either_direction_of_a_hosts_link_may_give_its_speed() {
    let with = |edges: &str| format!("digraph {{ e0 -> 0; {edges} }}");
    assert_same(&with("e1 -> 0; 0 -> e1 [bw=\"10G\"]"), "0,e0 0,e1,10Gbps");
    assert_same(&with("0 -> e1 [bw=\"10G\"]; e1 -> 0"), "0,e0 0,e1,10Gbps");
    assert_refused(&with("0 -> e1 [bw=\"10G\"]; e1 -> 0 [bw=\"25G\"]"), "alike in both directions");
}

#[test]
fn a_comment_in_a_graphml_value_is_no_part_of_it() {
    let commented = GRAPHML.replace(">5GB/s<", "><!-- old -->5GB<!-- sic -->/s<");
    assert_eq!(behaviour(&graph(&commented)), behaviour(&graph(GRAPHML)));
}

#[test]
fn the_topology_zoos_speed_counts_whether_whole_or_in_parts() {
    let parts = [("LinkSpeed", "10"), ("LinkSpeedUnits", "G"), ("LinkSpeedRaw", "10000000000.0")];
    for given in [&parts[..], &parts[..2]] {
        assert_same(&in_each_format(given)[2], "0,1,10Gbps");
    }
}

/// The masks are InfiniBand's `LinkWidthEnabled`, `LinkSpeedEnabled` and `LinkSpeedExtEnabled`.
#[test]
fn an_ibsim_link_runs_at_what_both_of_its_ports_allow() {
    let net =
        |near, far| format!("Switch 4 \"a\"\n[1] \"b\"[1] {near}\nSwitch 4 \"b\"\n[1] \"a\"[1] {far}\n");
    assert_same(&net("w=1 s=1", "w=1 s=1"), "0,1,2Gbps");
    assert_same(&net("", "w=3 s=7"), "0,1,32Gbps");
    assert_same(&net("w=2 s=4 e=4", "w=16 s=4 e=2"), "0,1,50Gbps");
    assert_same(&net("# lid 1 4xFDR10 s=4 w=2", ""), "0,1,40Gbps");
    assert!(warnings(&net("w=1", "")).contains("line 2: a width without a speed"));
}

#[test]
fn an_ns3_rate_without_a_unit_is_in_bits_a_second() {
    let bare = HPCC.replace("Gbps", "000000000.0").replace("Gb/s", "000000000");
    assert_eq!(behaviour(&graph(&bare)), behaviour(&graph(HPCC)));
}

#[test]
fn a_gpus_port_has_the_sum_of_nvlinks_that_differ() {
    let server = |[a, b, c, d]: [u32; 4]| {
        format!(
            "5 2 2 1 6 H100\n2 3 4\n0 2 {a}Gbps 25ns 0\n0 3 {b}Gbps 25ns 0\n1 2 {c}Gbps 25ns 0\n1 3 {d}Gbps 25ns 0\n\
             0 4 100Gbps 1us 0\n1 4 100Gbps 1us 0\n"
        )
    };
    assert_eq!(behaviour(&graph(&server([1000, 600, 1000, 600]))), behaviour(&graph(&server([800; 4]))));
    assert_refused(&server([800, 800, 800, 600]), "GPU 1 has NVLinks of 1.4Tbps");
}

#[test]
fn a_column_that_has_a_speed_or_a_latency_for_one_link_must_have_one_for_all() {
    for (name, sound, odd) in [("Port Speed", "10G", "#REF!"), ("lat", "5us", "5 usec"), ("cap", "10G", "10")]
    {
        for [first, second] in [[sound, odd], [odd, sound]] {
            assert_refused(
                &format!("from,to,{name}\n0,1,{first}\n1,2,{second}"),
                &format!("but `{odd}` in line"),
            );
        }
    }
    assert_refused("from,to,Data Rate (Gbit)\n0,1,10", "may be the link's bandwidth");
}

/// networkx writes a key, with its default, for each Python type that an attribute has.
#[test]
fn graphml_keys_of_one_name_are_one_attribute() {
    for [whole, broken] in [["d0", "d1"], ["latency_ns"; 2]] {
        let key = |id| format!("<key id='{id}' for='edge' attr.name='latency_ns'><default>9</default></key>");
        let text = format!(
            "<graphml>{}{}<graph><node id='0'/><node id='1'/><node id='2'/>
             <edge source='0' target='1'><data key='{whole}'>500</data></edge>
             <edge source='1' target='2'><data key='{broken}'>12.5</data></edge>
             <edge source='2' target='0'/></graph></graphml>",
            key(broken),
            key(whole)
        );
        assert_same(&text, "0,1,500ns\n1,2,12.5ns\n2,0,9ns");
    }
}

#[test]
fn graphml_keys_of_one_name_must_agree_on_a_default_that_is_used() {
    let text = |name: &str, one: &str, other: &str| {
        format!(
            "<graphml><key id='a' attr.name='{name}'><default>{one}</default></key>
             <key id='b' attr.name='{name}'><default>{other}</default></key>
             <graph><node id='0'/><node id='1'/><edge source='0' target='1'/></graph></graphml>"
        )
    };
    assert_refused(&text("latency_ns", "9", "500"), "the defaults `9` and `500`");
    assert_refused(&text("type", "switch", "host"), "the defaults `switch` and `host`");
    assert_same(&text("latency_ns", "9", "9.0"), "0,1,9ns");
    assert_same(&text("latency_ns", "", "9"), "0,1,9ns");
    assert_same(&text("colour", "red", "blue"), "0,1");
}
