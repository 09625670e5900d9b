//! Tables in which a number's column or its unit is in doubt.

use crate::table_files::{assert_refused, distribution, graph, messages, ring, trace};
use crate::topology_files::{self, assert_same, behaviour};
use crate::traces::warnings;

#[test]
fn a_row_among_spaces_must_have_as_many_cells_as_its_heading() {
    let cases = [
        "From To Link Speed\na b 25G",
        "From To Link Speed (Gb/s) Latency (ns)\na b 25 500",
        "From To Link Speed (Gb/s) Port\na b 25 49",
        "Cable ID From To Port\n7 0 1 49",
        "from to latency_ns bandwidth_Gbps\na b  25\nb c 500 100",
        "from to latency_ns bandwidth_Gbps\na b \"\" 25",
        "from to bw_Gbps length\n0 1 3\n1 2 400",
        "from to bw_Gbps length\n0 1 3\n1 2 400 3",
        "from to bw_Gbps length note\n0 1 3 old\n1 2 400 3 new",
        "from to port bw_Gbps length\n0 1 400 3\n1 2 7 400 3",
        "from  to  bw_Gbps  length\n0     1            3",
        "from  to  bw_Gbps  length\n   0   1                3",
        "# from to bw_Gbps\n0 1",
    ];
    assert_refused(graph, &cases.map(|text| (text, 2, "spaces can't tell")));
    assert_refused(
        |text| ring("file = 'list'", text),
        &[("Job Name GPU Slot\nx 5 1", 2, "spaces can't tell")],
    );
    assert_same("id from to latency_ns note\n1 0 1 7 old\n2 1 2 9 new", "0,1,7ns\n1,2,9ns");
}

#[test]
fn the_numbers_of_a_lists_rows_are_not_taken_for_endpoints() {
    let cases = ["\"endpoint\"\n\"1\" 5\n\"2\" 7\n\"3\" 6", " endpoint\n0 5\n2 7\n1 6", ",0\n0,4\n1,5"];
    assert_refused(|text| ring("file = 'list'", text), &cases.map(|text| (text, 2, "may count the rows")));
}

#[test]
fn the_labels_of_a_filtered_frame_are_not_taken_for_endpoints() {
    let cases = [
        ",0\n4,1\n6,2",
        ",0\n4,1",
        "   endpoint\n4         1\n6         2",
        "\"endpoint\"\n\"2\" 1\n\"4\" 3",
        "endpoint\n0 1\n2 3",
    ];
    assert_refused(|text| ring("file = 'list'", text), &cases.map(|text| (text, 2, "may count the rows")));
}

#[test]
fn rows_of_several_endpoints_are_read_if_they_can_have_no_labels() {
    let sent = |text| messages(&ring("file = 'list'", text));
    for text in
        ["0 1\n2 3", "# endpoints\n0 1\n2 3", "endpoint\n0 1 2 3", "endpoint\n0 1\n2\n3", ",0\n,1\n,2\n,3"]
    {
        assert_eq!(sent(text), sent("0-3"), "{text}");
    }
}

const UNDECLARED: &str = "has no unit, and the words in line";

#[test]
fn a_bare_number_is_refused_in_a_file_that_has_any_words_which_are_not_read() {
    for words in ["# arrival in ms", "# Zeit in Mikrosekunden", "# 单位：微秒", "# a test", "# s", "Traffic"]
    {
        let [times, sizes] =
            ["5,0,1,10B", "time_us,src,dst,size\n5,0,1,10"].map(|rows| format!("{words}\n{rows}"));
        assert_refused(
            trace,
            &[
                (&times, 2, "its time has no unit, and the words in line 1"),
                (&sizes, 3, "its size has no unit"),
            ],
        );
        assert_refused(distribution, &[(&format!("{words}\n200,0\n500,1"), 2, UNDECLARED)]);
        assert_refused(distribution, &[(&format!("{words}\nsize,cdf\n200,0\n500,1"), 3, UNDECLARED)]);
    }
    let far_below = format!("{}# all in us", "5,0,1,10\n".repeat(300_000));
    assert_refused(
        trace,
        &[
            ("5,0,1,10 # times in us", 1, UNDECLARED),
            ("0,0,1,1B\n5,0,1,1B\n# times in us", 2, "the words in line 3"),
            (&far_below, 1, "the words in line 300001"),
            ("time_us,src,dst,size # in kB\n5,0,1,10", 2, UNDECLARED),
            ("# in kB: time_us,src,dst,size\n5,0,1,10", 2, UNDECLARED),
            ("time_us,src,dst,size,unit\n5,0,1,10,kB", 1, "not read from the column `unit`"),
            ("time_us,src,dst,size,Size Unit\n5,0,1,10,kB", 1, "not read from the column `Size Unit`"),
        ],
    );
    assert_refused(
        distribution,
        &[
            ("1 0 # sizes in KB\n200 1", 1, UNDECLARED),
            ("KB,CDF\n1,0\n5,1", 2, UNDECLARED),
            ("packets,cdf\n1,0\n5,1", 2, UNDECLARED),
            ("size,unit,cdf\n0,KB,0\n200,KB,1", 1, "not read from the column `unit`"),
        ],
    );
}

#[test]
fn a_unit_in_the_heading_the_cell_or_the_scenario_holds_whatever_a_comment_says() {
    for text in [
        "5,0,1,10000",
        "#######\n#xxxxxx\n5,0,1,10000 # ---",
        "# time_ps,src,dst,size\n5,0,1,10000",
        "# times in ns, sizes in kB\n0.005ns,0,1,10kB",
        "Buffer size (MB),32\ntime_ps,src,dst,size_kB\n5,0,1,10",
        "# from a log in us and in kB\ntime_ps,src,dst,bytes,unit\n5,0,1,10000,dma",
        "time_ps,src,dst,size,Rack Unit\n5,0,1,10000,4",
    ] {
        assert_eq!(messages(&trace(text)), [[5, 0, 1, 10_000]], "{text}");
    }
    let declared = "kind = 'trace', file = 'a.csv', time_unit = 'us', size_unit = '1kB'";
    assert_eq!(messages(&trace("# in ms\n5,0,1,10").traffic(declared)), [[5_000_000, 0, 1, 10_000]]);
    let clean = messages(&distribution("1000 0\n5000 1"));
    for text in [
        "# bytes, and the share of messages that are no larger\n1000 0\n5000 1",
        "Mean: 3 MB\nSize (KB),CDF\n1,0\n5,1",
        "# web search\n1kB 0\n5kB 1",
    ] {
        assert_eq!(messages(&distribution(text)), clean, "{text}");
    }
    let declared = "kind = 'uniform', size = { cdf = 'sizes', unit = '1kB' }, messages = 50, load = 0.3";
    assert_eq!(messages(&distribution("KB,CDF\n1,0\n5,1").traffic(declared)), clean);
}

#[test]
fn every_kind_of_table_names_the_columns_that_it_does_not_use() {
    for (study, said) in [
        (
            graph("from,to,status,speed,Port A\n0,1,down,25G,4\n1,2,up,25G,5"),
            "line 1: the columns `status`, `Port A` are not used",
        ),
        (graph("from,to,lat,Port Speed\n0,1,51.5,25G\n1,2,51.5,25G"), "the column `lat` is not used"),
        (trace("time_ps,src,,dst,bytes,repeat\n0,0,7,1,9,4"), "the columns number 3, `repeat` are not used"),
        (distribution("bytes,cdf,weight\n200,0,1\n500,1,2"), "the column `weight` is not used"),
        (distribution("200 70 0\n500 30 1"), "the middle column is not used"),
        (ring("file = 'list'", "endpoint,slots\n0,2\n1,2"), "the column `slots` is not used"),
    ] {
        let found = warnings(study);
        assert!(found.contains(said), "{said}: {found}");
    }
    assert_eq!(warnings(graph(",from,to,cables,Port Speed\n0,0,1,1,25G\n1,1,2,1,25G")), "");
}

#[test]
fn a_column_of_counts_gives_so_many_cables() {
    for name in ["cables", "count", "links", "Qty", "num_links", "Number of cables"] {
        assert_same(
            &format!("from,to,{name},speed\n0,1,3,25G\n1,2,1,\n0,2,0,"),
            "0,1,25Gbps 0,1,25Gbps 0,1,25Gbps 1,2",
        );
    }
    assert_same("graph { 0 -- 1 [cables=2]; 1 -- 2 }", "0,1 0,1 1,2");
    let cases = ["from,to,cables\n0,1,", "from,to,cables\n0,1,DAC", "from,to,cables\n0,1,1e9"];
    assert_refused(graph, &cases.map(|text| (text, 2, "is not a number of cables")));
}

#[test]
fn a_pair_that_is_listed_both_ways_is_refused_until_the_scenario_says_what_that_means() {
    let read = |text, meaning| {
        behaviour(&topology_files::graph(text).with(&format!("topology.both_ways = '{meaning}'")))
    };
    let plain = |text| behaviour(&topology_files::graph(text));
    for text in ["0,1\n1,2\n1,0\n0,1", "graph { 0 -- 1\n1 -- 2\n1 -- 0\n0 -- 1 }"] {
        assert_refused(graph, &[(text, 3, "line 1 has the same link the other way round")]);
        assert_eq!(read(text, "one-cable"), plain("0,1\n1,2\n0,1"));
        assert_eq!(read(text, "two-cables"), plain("0,1\n1,2\n0,1\n0,1"));
    }
    let of_hosts = "0,e0\n0,1,25Gbps\n1,e1\ne0,0\n1,0,7ns\ne1,1";
    assert_refused(graph, &[(of_hosts, 4, "line 1 has the same link")]);
    assert_eq!(read(of_hosts, "one-cable"), plain("0,e0\n0,1,25Gbps,7ns\n1,e1"));
}

#[test]
fn marks_between_thousands_are_read_where_the_table_shows_what_they_are() {
    for text in [
        "time_ns,src,dst,bytes\n1.500,0,1,\"1,048,576\"\n\"2,000\",2,3,\"4,000\"",
        "time_ns;src;dst;bytes\n1,500;0;1;1.048.576\n2.000;2;3;4.000",
        "time_ns\tsrc\tdst\tbytes\n1,5\t0\t1\t1.048.576\n2.000,00\t2\t3\t4.000",
        "time_ns;src;dst;bytes\n1,5;0;1;1\u{202f}048\u{202f}576\n2 000;2;3;4\u{a0}000",
        "time_ns,src,dst,bytes\n1.5,0,1,1'048'576\n2'000,2,3,4'000 B",
        "time_ns,src,dst,bytes\n1.5,0,1,\"10,48,576\"\n\"2,000.0\",2,3,4000",
    ] {
        assert_eq!(messages(&trace(text)), [[1500, 0, 1, 1_048_576], [2_000_000, 2, 3, 4000]], "{text}");
    }
    assert_same("from,to,latency_us\n10.10.10.100,10.10.10.101,1.500", "0,1,1500ns");
    assert_refused(
        trace,
        &[
            ("0,5;0;1;1,048,576\n1;0;1;4,000", 2, "may part thousands or decimals"),
            ("0,0,1,\"1,04,8\"", 1, "is not a size"),
        ],
    );
}

#[test]
fn an_edge_lists_column_of_units_is_not_dropped() {
    let cases = [
        "from,to,latency_ns,unit\n0,1,5,us",
        "from,to,lat,unit\n0,1,5,us",
        "from,to,value,Units\n0,1,25,Gbps",
    ];
    assert_refused(graph, &cases.map(|text| (text, 2, "may be the unit of the link's")));
    for unit in ["ns", "", "4", "rack"] {
        assert_same(&format!("from,to,latency_ns,unit\n0,1,5,{unit}"), "0,1,5ns");
    }
}

#[test]
fn a_file_of_which_no_line_is_understood_is_no_empty_list_of_messages() {
    let cases =
        ["[\n {\n  \"time_ps\": 0,\n  \"source\": 0\n }\n]", "|0|0|1|9|", "<html>\n</html>", "\0\0\0"];
    for text in cases {
        let problem = trace(text).build().err().expect(text).problem;
        assert!(problem.contains(", line "), "{text}: {problem}");
    }
}

#[test]
fn a_column_of_packets_has_the_sizes_only_if_no_other_does() {
    let declared = "kind = 'uniform', size = { cdf = 'sizes', unit = '1B' }, messages = 50, load = 0.3";
    let clean = messages(&distribution("1000 0\n5000 1"));
    for text in [
        "bytes,packets,cdf\n1000,1,0\n5000,4,1",
        "pkts,size,cdf\n1,1000,0\n4,5000,1",
        "packets,cdf\n1000,0\n5000,1",
    ] {
        assert_eq!(messages(&distribution(text).traffic(declared)), clean, "{text}");
    }
    assert_refused(
        |text| distribution(text).traffic(declared),
        &[("packets,pkts,cdf\n1,1,0\n4,4,1", 1, "both")],
    );
}
