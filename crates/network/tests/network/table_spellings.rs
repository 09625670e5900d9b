//! A file's meaning depends neither on its length, nor on what can't be seen in it.

use warpsim_model::Random;

use crate::study::{Study, switch};
use crate::table_files::{assert_refused, distribution, graph, messages, trace};

/// The time and the size of the two messages from endpoint 2, unless the list is refused.
fn marked_messages(text: &str) -> Option<Vec<[u64; 4]>> {
    let mut study = trace(text);
    study.build().ok()?;
    Some(messages(&study).into_iter().filter(|message| message[1] == 2).collect())
}

#[test]
fn rows_between_two_numbers_never_give_them_another_meaning() {
    let numbers = ["950.000", "999,5", "1.234,5", "1,234.5", "12,345", "1.5", "1.234.567"];
    let mut random = Random::new(1, 0);
    let mut drawn = || numbers[random.bits() as usize % numbers.len()];
    let drawn = Vec::from_iter((0..6).map(|_| [drawn(), drawn()]));
    // Blanks make the file long, and not the run.
    let filler = format!("0\t0\t1\t1{}\n", " ".repeat(16 << 10));
    for [one, other] in [["950.000", "999,5"], ["1.234,5", "1,234.5"]].into_iter().chain(drawn) {
        for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0]] {
            let list = |rows: usize| {
                let [one, other] = [one, other].map(|time| format!("{time}\t2\t3\t64\n"));
                let parts = [filler.repeat(rows), one, other + "7.250\t2\t3\t1\n"];
                format!("time_ns\tsrc\tdst\tbytes\n{}", order.map(|part| &*parts[part]).concat())
            };
            if let Some(long) = marked_messages(&list(80)) {
                assert_eq!(
                    Some(long),
                    marked_messages(&list(1)),
                    "{one} and {other}, in the order {order:?}"
                );
            }
        }
    }
    let with_points = format!("time_ns\tsrc\tdst\tbytes\n7.250\t2\t3\t1\n{}0.5\t0\t1\t1", filler.repeat(80));
    assert_eq!(marked_messages(&with_points).unwrap(), [[7250, 2, 3, 1]]);
}

#[test]
fn a_headings_unit_may_begin_with_a_number() {
    for text in [
        "Time (100ns),src,dst,size_4KiB\n50,0,1,2",
        "Time (1ns),src,dst,Size (1B)\n5000,0,1,8192",
        "Time (100 ns),src,dst,Size [4 KiB]\n50,0,1,2",
        "Time (0.1us),src,dst,Size (0.5 KiB)\n50,0,1,16",
    ] {
        assert_eq!(messages(&trace(text)), [[5_000_000, 0, 1, 8192]], "{text}");
    }
    let sizes = |text| messages(&distribution(text));
    assert_eq!(sizes("Size (1460B),cdf\n10,1"), sizes("bytes,cdf\n14600,1"));
    let latency = |text| graph(text).run().count("packet_latency_ps/max");
    assert_eq!(latency("from,to,Speed (25Gbps)\n0,1,2\n1,2,2"), latency("0,1,50Gbps\n1,2,50Gbps"));
    assert_refused(trace, &[("time_ns,src,dst,size_0B\n0,0,1,1", 1, "has no known unit")]);
}

#[test]
fn a_distributions_unit_and_its_heading_must_agree() {
    let with_unit = |text: &str| {
        let entry = "kind = 'uniform', size = { cdf = 'sizes', unit = '1kB' }, messages = 50, load = 0.3";
        distribution(text).traffic(entry)
    };
    let cause = "another unit than";
    assert_refused(with_unit, &[("Size (KiB),cdf\n2,1", 1, cause), ("Web\n\ncdf,bytes\n1,2", 3, cause)]);
    for text in ["Size (kB),cdf\n2,1", "size,cdf\n2,1", ",cdf,packets\n0,1,2"] {
        assert_eq!(messages(&with_unit(text)), messages(&distribution("2000 1")), "{text}");
    }
}

#[test]
fn a_distribution_of_tokens_knows_its_columns_name() {
    let job = |text: &str| {
        let entry = "kind = 'inference', layers = 2, hidden = 256, rate = 1000, requests = 5, \
                     prompt.cdf = 'lengths', output = 2";
        switch(4).with("host.flops = 4e14").traffic(entry).file(text)
    };
    let end = |text| job(text).run().count("completion_time_ps");
    for text in
        [",tokens,cdf\n0,16,0\n1,512,1", "cdf,Prompt length\n0,16\n1,512", "note,size,cdf\na,16,0\nb,512,1"]
    {
        assert_eq!(end(text), end("16 0\n512 1"), "{text}");
    }
    assert_refused(job, &[("Tokens (k),cdf\n1,0\n8,1", 1, "has no known unit")]);
}

#[test]
fn a_number_sign_in_a_heading_is_text_if_the_rows_have_that_column() {
    let links = |text| graph(text).run().count("inventory/links/local");
    for text in [
        "from,to,# of cables\n0,1,2\n1,2,2",
        "from; #links; to\n0; 2; 1\n1; 2; 2",
        "from to #cables\n0 1 2\n1 2 2",
        "from,Port #1,to,cables\n0,7,1,2\n1,8,2,2",
        "from,to,cables # counted by hand, in June\n0,1,2\n1,2,2",
        "from\tto\tcables\t# links\n0\t1\t2\n1\t2\t2",
    ] {
        assert_eq!(links(text), 4, "{text}");
    }
}

/// One host on a leaf, and a `stray` name beside it, in each format whose nodes may have any names.
fn wirings(stray: &str, keys: &str) -> [Study; 3] {
    let links = [("node2", "leaf-1"), ("leaf-1", "spine"), (stray, "spine")];
    let each = |write: fn(&str, &str) -> String| links.map(|(from, to)| write(from, to)).concat();
    let nodes = ["node2", "leaf-1", "spine", stray].map(|name| format!("<node id='{name}'/>")).concat();
    let edges = each(|from, to| format!("<edge source='{from}' target='{to}'/>"));
    [
        format!("from,to\n{}", each(|from, to| format!("{from},{to}\n"))),
        format!("graph {{\n{}}}", each(|from, to| format!("\"{from}\" -- \"{to}\"\n"))),
        format!("<graphml><graph edgedefault='undirected'>{nodes}{edges}</graph></graphml>"),
    ]
    .map(|text| {
        let topology = format!("topology = {{ kind = 'graph', file = 'wiring', {keys} }}");
        Study::new(&topology).traffic("kind = 'uniform', messages = 1, size = '1B', load = 1").file(&text)
    })
}

#[test]
fn a_name_that_looks_like_another_makes_no_node_of_its_own_in_any_format() {
    for (stray, keys, cause) in [
        ("leaf-1\u{200b}", "endpoints_per_router = 1", "U+200B"),
        ("le\u{ad}af-1", "endpoints_per_router = 1", "U+00AD"),
        ("leaf\u{2011}1", "endpoints_per_router = 1", "U+2011"),
        ("leaf–1", "endpoints_per_router = 1", "U+2013"),
        ("Leaf-1", "endpoints_per_router = 1", "another spelling of `leaf-1`"),
        ("e7\u{2060}", "endpoints_per_router = 1", "another spelling of `e7`"),
        ("Node1", "endpoint_prefix = 'node'", "`Node1` may be an endpoint"),
        ("no\u{200d}de1", "endpoint_prefix = 'node'", "may be an endpoint"),
        ("N1", "endpoint_prefix = 'n'", "`N1` may be an endpoint"),
    ] {
        for mut study in wirings(stray, keys) {
            let problem = study.build().err().expect(stray).problem;
            assert!(problem.contains(cause), "{problem}");
        }
    }
    for mut study in wirings("North", "endpoint_prefix = 'n'") {
        let problem = study.build().err().map(|refusal| refusal.problem).unwrap_or_default();
        assert!(!problem.contains("North"), "{problem}");
    }
}
