//! Tables as people, scripts and spreadsheets save them.

use crate::study::{Study, switch};

fn recording(study: Study, text: &str) -> Study {
    study.with("output.records = ['messages']").file(text)
}

pub fn trace(text: &str) -> Study {
    recording(switch(8).traffic("kind = 'trace', file = 'a.csv'"), text)
}

pub fn messages(study: &Study) -> Vec<[u64; 4]> {
    study.run().rows("messages", ["created_ps", "source", "destination", "bytes"])
}

/// Each file is refused, with its line and the cause.
#[track_caller]
pub fn assert_refused(study: impl Fn(&str) -> Study, cases: &[(&str, u32, &str)]) {
    for &(text, line, cause) in cases {
        let problem = study(text).build().err().expect(text).problem;
        assert!(
            problem.contains(&format!(", line {line}: ")) && problem.contains(cause),
            "{text}: {problem}"
        );
    }
}

#[test]
fn a_list_of_messages_is_the_same_however_it_was_saved() {
    for text in [
        "500,1,2,3072\n5000000,0,3,1024",
        "500\t1\t2\t3072\n\n\t\t\t\n5000000\t0\t3\t1024\n",
        "  500  1 2  3072\n5000000\t0\t3\t1024",
        "500,\t1,\t2,\t3072\n5e6,\t0,\t3,\t1024,\n,,,\n",
        "sep=;\nTraffic, June;;;\n\nTime (µs);From;To;Size [KiB]\n0,0005;1;2;3\n5;0;3;1\n",
        "\"time_ns\", \"src\", \"dst\", \"size\"\n\"0.5\", \"1\", \"2\", \"3072\"\n\"5000\",\"0\",\"3\",\"1024.0\"",
        "# Exported: today\n# source,destination,bytes,time_ps\n1,2,3072,500\n0,3,1024,5000000",
        "# bytes,source,destination,time_us\n3.072e+03 1.0e+00 2.0e+00 5.0e-04\n1.024e+03 0.0e+00 3.0e+00 5.0e+00",
        "# columns: srcRank dstRank bytes time (ps)\n1 2 3072 500\n0 3 1024 5000000",
        "# the time and the source and the destination and the size of each\n500ps 1 2 3072B\n5us 0 3 1024B",
        ",note,Port #,TIME_PS,SOURCE,DESTINATION,BYTES\n0,cable #4,,500,1,2,3072\n1,\"a, \"\"b\"\"\n# c\",#N/A,5000000,0,3,1024",
        "time_ps,source,destination,bytes,size_class\n500ps,1,2,3KiB,large\ntime_ps,source,destination,bytes,size_class\n5 us,0,3,1024,",
        "500ps,1,2,3072B # an open \"quote\n#7,7,7,7\n########\n5us,0,3,1024B",
    ] {
        assert_eq!(messages(&trace(text)), [[500, 1, 2, 3072], [5_000_000, 0, 3, 1024]], "{text}");
    }
}

#[test]
fn time_unit_is_for_a_list_of_messages_whose_heading_has_none() {
    let with_unit = |text| trace(text).traffic("kind = 'trace', file = 'a.csv', time_unit = 'us'");
    assert_eq!(messages(&with_unit("time,from,to,size\n2,0,1,9")), [[2_000_000, 0, 1, 9]]);
    let mut study = with_unit("time_ns,from,to,size\n2,0,1,9");
    study.build().unwrap();
    assert!(study.ignored.contains(&"traffic.0.time_unit".into()));
    assert_eq!(messages(&study), [[2000, 0, 1, 9]]);
}

#[test]
fn a_list_of_messages_that_might_be_misread_is_refused() {
    assert_refused(
        trace,
        &[
            ("0,0,1,1\n#REF!,0,1,1", 2, "`#REF!` is not a time"),
            ("#N/A,0,1,1\n0,0,1,1", 1, "`#N/A` is not a time"),
            ("0;0;1;1\n#WERT!;#WERT!;#WERT!;#WERT!", 2, "`#WERT!`"),
            ("0,0,1,1\n#######,0,1,1", 2, "is not a time"),
            ("0 0 1 1\n0 0 1 #DIV/0!", 2, "`#DIV/0!` is not a size"),
            ("n/a,0,1,1\n0,0,1,1", 1, "`n/a` is not a time"),
            ("0,0,1,1\n0,,1,1", 2, "its `source` is empty"),
            ("0,0,1,1.5", 1, "`1.5` is not a size"),
            ("0,0,1,1,000", 1, "it has 5 fields"),
            ("0,0,1,\"1,000\"", 1, "may part thousands or decimals"),
            ("0;0;1;1.000", 1, "may part thousands or decimals"),
            ("0,0,1,1\n0,0,1,\"1\n0,0,1,1", 2, "a quote is never closed"),
            ("who,whom,size,when\n1,2,3,4", 1, "the heading has no `time_ps`"),
            ("# src,dst,size,when\n1,2,3,4", 1, "may be a heading"),
            ("# src dst size time_ns of each\n1 2 3 4", 1, "may be a heading"),
            ("time_cycles,src,dst,size\n1,2,3,4", 1, "nor a time in another known unit"),
            ("time_ps,src,dst,size_flits\n1,2,3,4", 1, "`size_flits` has no known unit"),
            ("time_ps,src,from,dst,size\n1,2,3,4,5", 1, "both `src` and `from`"),
            ("start_ps,source,destination,bytes,time_ps\n1,2,3,4,5", 1, "both `start_ps` and `time_ps`"),
            ("time_ps,source,destination,bytes,size\n1,2,3,4,5", 1, "both `bytes` and `size`"),
        ],
    );
}

#[test]
fn a_second_heading_in_a_comment_must_agree_with_the_first() {
    let second = "may be a second heading";
    assert_refused(
        trace,
        &[
            ("# time_ps,src,dst,bytes\n0,0,1,9\n# src,dst,bytes,time_ps\n1,2,3,4", 3, second),
            ("time_ps,src,dst,bytes\n0,0,1,9\n# time_us src dst bytes\n1,2,3,4", 3, second),
            ("0,0,1,9\n# columns: src;dst;size;when\n1,2,3,4", 2, second),
        ],
    );
    assert_refused(graph, &[("from,to,latency_ns\n0,1,5\n# from,to,latency_us\n1,2,5", 3, second)]);
    assert_refused(distribution, &[("size,cdf\n1,0\n# size_kB,cdf\n9,1", 3, second)]);
    assert_refused(|text| ring("file = 'list'", text), &[("rank,gpu\n0,2\n# gpu,rank\n1,3", 3, second)]);
    let joined = "# src,dst,bytes,time_ns\n1,2,9,1\n# more from 0 to 3\n# from to size t_ns\n0,3,9,2";
    assert_eq!(messages(&trace(joined)), [[1000, 1, 2, 9], [2000, 0, 3, 9]]);
}

#[test]
fn a_row_whose_text_begins_with_a_hash_does_not_vanish() {
    let doubt = "may be a comment, or a row";
    assert_refused(
        trace,
        &[
            ("name,time_ps,src,dst,bytes\n#1 flow,0,0,1,9\nnext,0,1,2,9", 2, doubt),
            ("# name;time_ps;src;dst;bytes\nfirst;0;1;2;9\n# 2;0;0;1;9", 3, doubt),
            ("name time_ps src dst bytes\nfirst 0 1 2 9\n#2 0 0 1 9", 3, doubt),
        ],
    );
    assert_refused(graph, &[("cable,from,to\n#1,leaf,spine\nB,spine,top", 2, doubt)]);
    let quoted = "name,time_ps,src,dst,bytes\n# one, two, three, four, five\n\"#1 flow\",5,0,1,9";
    assert_eq!(messages(&trace(quoted)), [[5, 0, 1, 9]]);
}

#[test]
fn a_line_of_counts_above_an_edge_list_is_no_link() {
    let cases = [
        "4 3\n0 1\n1 2\n2 3",
        "4 3\n1,2,5ns\n2,3,5ns\n3,4,5ns",
        "4 6\n0 1\n1 2\n2 3",
        "3 2\n0 1\n1 2\n2 0",
        "5 4\n0 1\n1 2\n2 3\n3 0\n0 2",
        "4 3\n0 1\n0 e0\n1 e1",
    ];
    assert_refused(graph, &cases.map(|text| (text, 1, "the counts of the nodes")));
    assert_eq!(graph("from to\n4 3\n0 1\n1 2\n2 3").run().count("routers"), 5);
}

pub fn graph(text: &str) -> Study {
    let entry = "kind = 'incast', endpoints.count = 1, to = [2], messages = 1, size = '1200B', load = 1";
    Study::new("topology = { kind = 'graph', file = 'wiring' }").traffic(entry).file(text)
}

#[test]
fn an_edge_list_is_the_same_however_it_was_saved() {
    for text in [
        "0,1,7ns,25Gbps\n1,2",
        "0 1 25Gb/s 7ns\n1 2 {}",
        "0\t1\t7 ns\t3.125 GB/s\n1\t2\t\t\n",
        "1.0e+00 2.0e+00 7ns 25Gbps\n2.0e+00 3.0e+00",
        "Cabling\n\nx,y,lat,cap\n0,1,7ns,25Gbps\n1,2,,",
        "from,to,lat,cap\n0,1,7ns,25Gbps\n1,2,,",
        "# speed_gbps,latency_us,source,target\n25,0.007,0,1\n,,1,2",
        "Hall 2;;;;\nSwitch A;Port A;Switch B;Port B;Link Speed (Gb/s);Delay ns\nleaf 1;1;leaf 2;7;25;7,0\nleaf 2;2;leaf 10;7",
        "a,b,7ns,25Gbps\nb,c",
        "a,b,7ns,25Gbps\n# b,a\n# from leaf to spine\nb,c",
        "from,to,one_way_latency_us,cable_speed_Gbps\n0,1,0.007,25\n1,2,,",
        "from,to,mean_latency,top_speed,error_rate\n0,1,7ns,25Gbps,0\n1,2,,,0",
        "b c\na b 7ns 25Gbps",
        "b c\nb a 7ns 25Gbps",
        "Cabling\nnode1,node2,7ns,25Gbps\nnode2,node3",
        "# from,to\nnorth,south,7ns,25Gbps\nsouth,west",
    ] {
        let outcome = graph(text).run();
        let found =
            ["routers", "inventory/links/local", "packet_latency_ps/max"].map(|key| outcome.count(key));
        // Four links and three routers, and the packet at 25 Gb/s.
        assert_eq!(found, [3, 2, 1000 * (20 + 57 + 90 + 400)], "{text}");
    }
}

#[test]
fn an_edge_list_that_might_be_misread_is_refused() {
    assert_refused(
        graph,
        &[
            ("0,1\n#REF!,2\n1,2", 2, "`#REF!` is a spreadsheet's error"),
            ("0,1\n1,2,#N/A", 2, "`#N/A` is not the link's latency"),
            ("n/a,1\n1,2", 1, "stands for a missing value"),
            ("x,1\n1,2", 1, "`x` is not a number"),
            ("north,\nnorth,south\nsouth,west", 1, "an end of the link is missing"),
            ("left,right\nnorth,south\nsouth,west", 1, "it may be a heading or a link"),
            ("a,b\na,b\nb,c", 2, "it repeats the heading"),
            ("from,to\nleaf,spine\nSpine,top", 3, "another spelling of `spine`"),
            ("from,to\nleaf,spine\nspine.,top", 3, "another spelling of `spine`"),
            ("from,to\nleaf,Zürich\nZu\u{308}rich,top", 3, "another spelling of `Zürich`"),
            ("0 1 {'weight': 1, 'latency': 5}", 1, "data=False"),
            ("0 1 3\n1 2 3", 1, "`3` is not the link's latency or bandwidth"),
            ("from,to,latency\n0,1,5", 2, "has no known unit"),
            ("from,to,latency_cycles\n0,1,5", 1, "`latency_cycles` has no known unit"),
            ("from,to,round_trip_latency_us\n0,1,5", 2, "`round_trip_latency_us` may be the link's latency"),
            ("from,to,rtt_ns\n0,1,5", 2, "`rtt_ns` may be the link's latency"),
            ("from,to,Throughput (Gb/s)\n0,1,5", 2, "may be the link's bandwidth"),
            ("from,to,speed (gb/s)\n0,1,5", 1, "has no known unit"),
        ],
    );
}

pub fn distribution(text: &str) -> Study {
    recording(switch(2).traffic("kind = 'uniform', size.cdf = 'sizes', messages = 50, load = 0.3"), text)
}

#[test]
fn a_distribution_is_the_same_however_it_was_saved() {
    let clean = messages(&distribution("1000 0\n2000 0.5\n5000 1"));
    for text in [
        "1000 1 0\n2000 1 0.5\n5000 1 1",
        "1000 0 0\n2000 70 0.5\n5000 30 1",
        "1000\t0\n2000\t\t0.5\n5000 1",
        "Web search\nbytes;cdf\n1000;0\n2000;0,5\n5000;1\n;",
        "# cdf,size_kB\n0,1\n0.5,2\n1,5",
        "index,Percent,Size (bytes)\n0,0%,1e3\n1,50%,2e3\n2,100%,5kB",
    ] {
        assert_eq!(messages(&distribution(text)), clean, "{text}");
    }
}

#[test]
fn a_distribution_that_might_be_misread_is_refused() {
    assert_refused(
        distribution,
        &[
            ("10 0\n#VALUE! 0.5\n20 1", 2, "`#VALUE!` is not a number"),
            ("0,1000,0\n1,2000,0.5\n2,5000,1", 1, "all three columns ascend"),
            ("1,000,0\n2,000,1", 1, "may be one number or two"),
            ("1000,0\n2000,0,5\n5000,1", 2, "a row has two numbers"),
            ("100,\n2000,0.5\n5000,1", 1, "a row has two numbers"),
            ("size_packets,cdf\n1,0\n9,1", 1, "`size_packets` has no known unit"),
        ],
    );
}

/// Each rank sends to the next.
pub fn ring(selection: &str, text: &str) -> Study {
    let entry = format!("kind = 'shift', by = 1, messages = 1, size = '1B', load = 1, endpoints.{selection}");
    recording(switch(8).traffic(&entry), text)
}

#[test]
fn a_list_of_endpoints_may_have_ranges_and_a_heading() {
    let pairs = |selection, text| ring(selection, text).run().rows("messages", ["source", "destination"]);
    let expected = [[0, 6], [1, 2], [2, 3], [3, 0], [6, 1]];
    assert_eq!(pairs("list = [6, '1-3', 0]", ""), expected);
    for text in [
        "6 1-3\n0",
        "[6,1-3,0]",
        "6;1;2\n3;0",
        "Job A\nEndpoint\n6.0\n1-3\n0",
        "gpu,global_rank\n0,4\n1,1\n2,2\n3,3\n6,0",
        "endpoint,Rank No.\n0,4\n1,1\n2,2\n3,3\n6,0",
        "# endpoints\n6, 1, 2, 3, 0",
        "# endpoint,node\n6,3\n1,0\n2,1\n3,1\n0,0",
        "endpoint,rank,note\n0,4,x\n1,1,\n2,2,\n3,3,\n6,0,",
    ] {
        assert_eq!(pairs("file = 'list'", text), expected, "{text}");
    }
}

#[test]
fn a_list_of_endpoints_that_might_be_misread_is_refused() {
    let cases = [
        ("n/a\n1\n2", 1, "`n/a` is not the number"),
        ("1\n#REF!\n2", 2, "`#REF!` is not the number"),
        ("# gpu,node\n1,0\n2,1", 1, "may be a heading"),
        ("3-1", 1, "a rising range"),
        ("rank,endpoint\n0,4\n2,5", 3, "rank 1 should be next"),
    ];
    assert_refused(|text| ring("file = 'list'", text), &cases);
    let refusal = ring("list = ['0-99999999999999']", "").build().err().unwrap();
    assert_eq!(refusal.problem, "there is no endpoint 8");
}

#[test]
fn a_point_that_may_part_thousands_is_refused_whatever_parts_the_cells() {
    let doubt = "may part thousands or decimals";
    assert_refused(
        trace,
        &[
            ("time_us\tsrc\tdst\tsize_kB\n1\t0\t1\t4.000\n12,5\t0\t1\t4", 2, doubt),
            ("time_us,src,dst,bytes\n\"12,5\",0,1,64\n1.000,0,1,64", 3, doubt),
            ("0\t0\t1\t64.000", 1, doubt),
        ],
    );
    assert_refused(distribution, &[("1.000\t0\n64.000\t1", 1, doubt)]);
    assert_eq!(messages(&trace("time_ns\tsrc\tdst\tbytes\n1.500\t0\t1\t64")), [[1500, 0, 1, 64]]);
    assert_eq!(messages(&distribution("10\t0.000\n90\t1.000")), messages(&distribution("10 0\n90 1")));
}

#[test]
fn flows_that_may_have_a_start_and_a_stop_for_a_size_and_a_start_are_refused() {
    let flows = |text: &str| trace(text).traffic("kind = 'trace', file = 'flow.txt', format = 'ns3'");
    let doubt = "or a start and a stop";
    assert_refused(
        flows,
        &[("1\n1 0 3 500000 2 7.5", 2, doubt), ("2\n1 0 3 50 2 7\n2 0 3 50 3 7", 2, doubt)],
    );
    assert_eq!(flows("2\n1 0 3 100 1 2.0\n2 0 3 100 900 2.0").run().count("bytes_delivered"), 901);
}
