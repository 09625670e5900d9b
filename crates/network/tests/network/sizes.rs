//! Sizes that are drawn from a measured distribution.

use crate::study::{Study, UNRELIABLE, assert_near, switch};

const SIZE: &str = "{ cdf = 'sizes' }";

fn uniform(distribution: &str) -> Study {
    let entry = format!("kind = 'uniform', size = {SIZE}, messages = 5000, load = 0.3");
    switch(8).traffic(&entry).with("output.records = ['messages']").file(distribution)
}

fn sizes(study: &Study) -> Vec<u64> {
    study.run().rows("messages", ["bytes"]).concat()
}

#[test]
fn sizes_are_linear_between_points_whether_shares_are_fractions_or_percent() {
    let drawn = sizes(&uniform("# bytes share\n100 0.25\n300 0.75\n\n1e3 0.75\n2000 1"));
    assert_eq!(drawn, sizes(&uniform("100,25\n300,75\n1000,75\n2000,100\n")));
    for (share, size) in [(0.2, 100.0), (0.5, 200.0), (0.875, 1500.0), (0.9999, 2000.0)] {
        assert_near(drawn[(share * drawn.len() as f64) as usize] as f64, size, 0.02);
    }
    assert!(!drawn.iter().any(|size| (301..=1000).contains(size)));
}

#[test]
fn a_file_that_begins_with_its_mean_is_read_as_steps() {
    let mut drawn = sizes(&uniform("190.0\n100 0.9\n1000 1.0"));
    assert_near(drawn.iter().sum::<u64>() as f64 / drawn.len() as f64, 190.0, 0.03);
    drawn.dedup();
    assert_eq!(drawn, [100, 1000]);
}

#[test]
fn a_unit_scales_a_distribution() {
    let entry = "kind = 'uniform', size = { cdf = 'sizes', unit = '100B' }, messages = 5000, load = 0.3";
    assert_eq!(sizes(&uniform("1 0.25\n2.5 1").traffic(entry)), sizes(&uniform("100 0.25\n250 1")));
    let refusal = uniform("1 1").traffic(&entry.replace("100B", "0B")).build().err().unwrap();
    assert_eq!(refusal.key, "traffic.0.size.unit");
}

#[test]
fn the_load_counts_the_headers_of_every_size() {
    for distribution in ["0 0\n40 1", "0 0\n60 0.9\n5000 1"] {
        let outcome = uniform(distribution).with(UNRELIABLE).run();
        assert_near(outcome.real("accepted_load"), 0.3, 0.06);
    }
}

#[test]
fn requests_responses_and_pairs_each_draw_their_own() {
    for entry in [
        format!(
            "kind = 'rpc', servers.count = 2, exponent = 1, requests = 4, request_size = {SIZE}, response_size = {SIZE}"
        ),
        format!("kind = 'alltoall', size = {SIZE}"),
    ] {
        let mut drawn = sizes(&uniform("0 0\n9000 1").traffic(&entry));
        drawn.dedup();
        assert!(drawn.len() > 50, "{entry}");
    }
    let allreduce = uniform("9 1").traffic(&format!("kind = 'allreduce', size = {SIZE}")).build();
    assert_eq!(allreduce.err().unwrap().key, "traffic.0.size");
}

#[test]
fn a_malformed_distribution_is_refused_with_its_line() {
    for (text, expected) in [
        ("", "1: there are no sizes"),
        ("10 0.5\n5 1", "2: the size goes down"),
        ("10 0.5\n20 0.4", "2: the share goes down"),
        ("10 0.5\n20 0.9", "2: the shares end at 0.9"),
        ("10 nan", "1: `nan` is not a number"),
        ("10 0\n20", "2: a row has two numbers"),
        ("1e30 1", "1: a message can have"),
    ] {
        let refusal = uniform(text).build().err().expect(text);
        assert!(refusal.problem.starts_with(&format!("sizes, line {expected}")), "{refusal}");
    }
}
