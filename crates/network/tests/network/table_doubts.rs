//! Tables in which a number's column or its unit is in doubt.

use crate::table_files::{assert_refused, distribution, graph, messages, ring, trace};
use crate::topology_files::assert_same;

#[test]
fn a_short_row_among_spaces_is_refused_if_its_cells_could_be_in_other_columns() {
    let cases = [
        "From To Link Speed\na b 25G",
        "From To Link Speed (Gb/s) Latency (ns)\na b 25 500",
        "From To Link Speed (Gb/s) Port\na b 25 49",
        "Cable ID From To Port\n7 0 1 49",
        "from to latency_ns bandwidth_Gbps\na b  25\nb c 500 100",
        "from to latency_ns bandwidth_Gbps\na b \"\" 25",
    ];
    assert_refused(graph, &cases.map(|text| (text, 2, "spaces can't tell")));
    assert_refused(
        |text| ring("file = 'list'", text),
        &[("Job Name GPU Slot\nx 5 1", 2, "spaces can't tell")],
    );
}

#[test]
fn a_short_row_among_spaces_is_read_if_it_has_one_meaning() {
    for text in [
        "from to latency bandwidth\n0 1 7ns\n1 2",
        "from to latency_ns note\n0 1 7\n1 2",
        "from to port latency_ns\n0 1 49 7\n1 2",
    ] {
        assert_same(text, "0,1,7ns\n1,2");
    }
    assert_same("id from to latency_ns note\n1 0 1 7\n2 1 2 9 new", "0,1,7ns\n1,2,9ns");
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

#[test]
fn a_number_does_not_slide_into_an_empty_cell_among_spaces() {
    let cases = [
        "from to bw_Gbps length\n0 1 3\n1 2 400 3",
        "from to bw_Gbps length note\n0 1 3 old\n1 2 400 3 new",
        "from to port bw_Gbps length\n0 1 400 3\n1 2 7 400 3",
        "from  to  bw_Gbps  length\n0     1            3",
        "from  to  bw_Gbps  length\n   0   1                3",
    ];
    assert_refused(graph, &cases.map(|text| (text, 2, "spaces can't tell")));
    for text in [
        "from  to  bw_Gbps  length\n0     1   25\n1     2   400      3",
        "from to bw_Gbps length note\n0 1 25 3\n1 2 400 3 new",
        "from to bw length\n0 1 25Gbps\n1 2 400Gbps 3",
    ] {
        assert_same(text, "0,1,25Gbps\n1,2,400Gbps");
    }
}

#[test]
fn a_comment_gives_a_unit_however_it_is_worded() {
    let cases = [
        "# times in us, 4 ranks",
        "# times in us (2027-01-09)",
        "# microsecond timestamps",
        "# in microseconds",
        "# 4 ranks, all values in ns",
        "# sizes in KiB (1024 bytes)",
        "# time in cycles",
        "# time (clock cycles)",
        "# sizes are in flits",
        "5,0,1,10 # times in us",
    ];
    assert_refused(|top| trace(&format!("{top}\n5,0,1,10")), &cases.map(|top| (top, 1, "may give the unit")));
    assert_refused(distribution, &[("1 0 # sizes in KB\n200 1", 1, "`KB` may")]);
}

#[test]
fn a_unit_of_something_else_is_passed_over() {
    for text in [
        "Buffer size (MB),32\ntime_ps,src,dst,size\n5,0,1,10",
        "# sizes of packets, start of step 3\n5,0,1,10",
        "# message sizes, sent in packets of 4 kB\n5,0,1,10",
        "# Austin, US\n# link latency in ns\n5,0,1,10",
        "5,0,1,10 # starts a microsecond before the rest, size 0.01 kB",
    ] {
        assert_eq!(messages(&trace(text)), [[5, 0, 1, 10]], "{text}");
    }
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
fn a_unit_that_stands_apart_from_its_numbers_is_not_dropped() {
    assert_refused(
        trace,
        &[
            ("Times in us\n5,0,1,10", 1, "`us` may give"),
            ("# all times are in microseconds\n5,0,1,10", 1, "`microseconds` may give"),
            ("# timescale 1ns\n5,0,1,10", 1, "`1ns` may give"),
            ("# units: bytes, us\n5,0,1,10", 1, "`us` may give"),
            ("# units: ps, KB\n5,0,1,10", 1, "`KB` may give"),
            ("# t[us],s,d,kB\n5,0,1,10", 1, "`us` may give"),
            ("# June\n# sizes in kB\ntime_ps,src,dst,size\n5,0,1,10", 2, "`kB` may give"),
            ("time_us,src,dst,size,unit\n5,0,1,10,kB", 1, "`unit` may give"),
            ("time_us,src,dst,size,Size Unit\n5,0,1,10,kB", 1, "`Size Unit` may give"),
        ],
    );
    assert_refused(distribution, &[("size,unit,cdf\n0,KB,0\n200,KB,1", 1, "`unit` may")]);
}

#[test]
fn words_above_a_list_of_messages_that_leave_no_doubt_are_passed_over() {
    for text in [
        "# 10 kB every 5 us, as in ns-3, made for us\n5,0,1,10000",
        "# times in ps, sizes in bytes\n5,0,1,10000",
        "# link latency in ns: 500\n# buffer size (MB): 32\n# written in MS Excel\n# t s d n\n5,0,1,10000",
        "# size 10 kB, times from ns-3\n5,0,1,10000",
        "# times in picoseconds\n5,0,1,10000",
        "# times in ns, sizes in kB\n0.005ns,0,1,10kB",
        "# from a log in us and in kB\ntime_ps,src,dst,bytes,unit\n5,0,1,10000,dma",
        "time_ps,src,dst,size,Rack Unit\n5,0,1,10000,4",
    ] {
        assert_eq!(messages(&trace(text)), [[5, 0, 1, 10_000]], "{text}");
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
