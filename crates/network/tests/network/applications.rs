//! Halos, sweeps, entries that follow each other, ranks that share an endpoint, and the textbook permutations.

use crate::study::*;

/// A full packet from one endpoint of a switch to another.
const MESSAGE_PS: u64 = 50_000 + PACKET_PS;
const US: u64 = 1_000_000;

fn of(entries: &[&str]) -> Study {
    let study = switch(16).with(UNRELIABLE).with("output.records = ['messages']");
    study.traffic(&entries.join(" }, { "))
}

fn iteration(run: &Outcome) -> u64 {
    run.count("traffic/0/iteration_time_ps")
}

#[test]
fn a_halo_sends_to_each_neighbour_in_each_iteration() {
    for (grid, each) in
        [("[4, 2, 2]", 2 * (12 + 8 + 8)), ("[3, 1, 5], periodic = true", 4 * 15), ("[2], periodic = true", 4)]
    {
        let run =
            of(&[&format!("kind = 'halo', size = '1200B', iterations = 3, dimensions = {grid}")]).check();
        assert_eq!((run.count("messages/delivered"), run.count("traffic/0/unfinished_ranks")), (3 * each, 0));
    }
    let run = of(&["kind = 'halo', size = '1200B', iterations = 3, dimensions = [4, 4], periodic = true, compute = '1us'"]).run();
    assert_eq!(iteration(&run), US + MESSAGE_PS + 3 * PACKET_PS);
    let sent = run.rows("messages", ["created_ps", "source", "destination"]);
    assert_eq!(Vec::from_iter(sent[..4].iter().map(|row| row[2])), [1, 3, 4, 12]);
}

#[test]
fn a_sweep_fills_its_diagonal_once_and_then_goes_at_the_pace_of_computing() {
    let run = of(&["kind = 'sweep', size = '1200B', iterations = 10, dimensions = [4, 3], compute = '1us'"])
        .check();
    // A message along the second dimension leaves behind the one along the first.
    let least = 10 * US + 5 * (US + MESSAGE_PS) + 2 * PACKET_PS;
    assert!((least..=least + 4 * PACKET_PS).contains(&(10 * iteration(&run))), "{}", iteration(&run));
    assert_eq!(run.count("messages/delivered"), 10 * (9 + 8));
    let there_and_back =
        of(&["kind = 'sweep', size = '1200B', dimensions = [5], corners = 2, compute = '1us'"]);
    assert_eq!(iteration(&there_and_back.run()), 2 * (5 * US + 4 * MESSAGE_PS));
}

const LINE: &str = "name = 'line', kind = 'sweep', size = '1200B', dimensions = [3], compute = '1us'";

fn first_sends(run: &Outcome, entry: u64) -> Vec<u64> {
    let mut rows = run.rows("messages", ["traffic", "source", "created_ps"]);
    rows.dedup_by_key(|row| (row[0], row[1]));
    rows.iter().filter(|row| row[0] == entry).map(|row| row[2]).collect()
}

#[test]
fn an_entry_starts_at_each_endpoint_when_the_one_that_it_follows_has_finished_there() {
    for next in [
        "kind = 'allreduce', size = '8B'",
        "kind = 'shift', by = 1, size = '8B', messages = 2, arrivals = 'together'",
        "kind = 'rpc', exponent = 0, servers.list = [9], requests = 1, request_size = '8B', response_size = '8B'",
        "kind = 'trace', file = 'x.csv'",
    ] {
        let study = of(&[LINE, &format!("{next}, after = 'line', start = '7us', endpoints.count = 4")]);
        let run = study.file("0,0,1,8\n0,1,2,8\n0,2,3,8\n0,3,0,8\n").check();
        // The fourth has no part in the line.
        assert_eq!(
            first_sends(&run, 1)[..4],
            [8 * US, 9 * US + MESSAGE_PS, 10 * US + 2 * MESSAGE_PS, 7 * US],
            "{next}"
        );
    }
}

#[test]
fn the_times_of_a_trace_count_from_the_end_of_the_entry_that_it_follows() {
    let run =
        of(&[LINE, "kind = 'trace', file = 'x.csv', after = 'line'"]).file("500,0,1,8\n900,0,1,8\n").run();
    assert_eq!(run.rows("messages", ["traffic", "created_ps"])[2..], [[1, US + 500], [1, US + 900]]);
}

#[test]
fn a_chain_of_entries_passes_over_those_that_an_endpoint_has_no_part_in() {
    let run = of(&[
        LINE,
        "name = 'ask', after = 'line', kind = 'rpc', exponent = 0, endpoints.list = [2], servers.list = [9], requests = 2, request_size = '1200B', response_size = '1200B'",
        "name = 'tell', after = 'ask', kind = 'incast', to = [8], endpoints.list = [2], size = '8B', messages = 2, arrivals = 'together', start = '1us'",
        "after = 'tell', kind = 'allreduce', size = '8B', endpoints.count = 3",
    ]);
    assert_eq!(first_sends(&run.check(), 3), [2 * US, 3 * US + MESSAGE_PS, 4 * US + 6 * MESSAGE_PS]);
}

#[test]
fn a_job_that_follows_another_is_timed_from_its_own_beginning_or_else_is_unfinished() {
    let ring = "kind = 'halo', size = '1200B', dimensions = [4], periodic = true, compute = '1us'";
    let study = of(&[&format!("name = 'a', iterations = 9, {ring}"), &format!("after = 'a', {ring}")]);
    assert_eq!(study.run().count("traffic/1/iteration_time_ps"), US + MESSAGE_PS + PACKET_PS);
    assert_eq!(
        study.fault("kind = 'router-down', router = 0, at = '3us'").run().count("traffic/1/unfinished_ranks"),
        4
    );
}

#[test]
fn the_ranks_of_an_endpoint_share_its_link_and_reach_each_other_without_it() {
    for ranks in ["endpoints.count = 2, ranks_per_endpoint = 3", "endpoints.list = [5, 5, 5, 2, 2, 2]"] {
        let study = of(&[&format!("kind = 'halo', size = '1200B', dimensions = [3, 2], {ranks}")]);
        let run = study.check();
        assert_eq!((run.count("traffic/0/sends"), run.count("packets/sent")), (14, 6));
        assert_eq!(iteration(&run), MESSAGE_PS + 2 * PACKET_PS);
        assert_eq!(iteration(&study.with("host.copy_rate = '8Gbps'").run()), 1_200_000);
    }
}

#[test]
fn every_collective_ends_among_ranks_that_share_endpoints_unevenly() {
    let servers = "servers = { endpoints = 2, scale_up = { bandwidth = '1Tbps', latency = '20ns' } }";
    for operation in
        "allreduce allgather reduce-scatter alltoall broadcast reduce gather scatter scan".split(' ')
    {
        for (size, fabric) in [("8B", ""), ("500kB", ""), ("500kB", servers)] {
            let entry = format!(
                "kind = 'collective', operation = '{operation}', size = '{size}', iterations = 2, endpoints.list = [0, 3, 0, 1, 2, 2, 2]"
            );
            assert_eq!(of(&[&entry]).with(fabric).run().count("traffic/0/unfinished_ranks"), 0, "{entry}");
        }
    }
}

#[test]
fn a_trace_s_ranks_can_share_endpoints() {
    let study = |file| of(&[&format!("kind = 'trace', file = '{file}', ranks_per_endpoint = 2")]);
    let run = study("x.csv").file("0,0,2,1200\n0,1,3,1200\n0,1,0,1200\n").check();
    assert_eq!((run.count("completion_time_ps"), run.count("packets/sent")), (MESSAGE_PS + PACKET_PS, 2));
    let relay = |rank: u32| {
        format!(
            "rank {rank} {{\na: recv 120000b from {} tag 0\nb: calc 1000\nc: send 120000b to {} tag 0\nb requires a\nc requires b\n}}\n",
            rank - 1,
            (rank + 1) % 4
        )
    };
    let first = "num_ranks 4\nrank 0 {\na: send 120000b to 1 tag 0\nb: recv 120000b from 3 tag 0\n}\n";
    let run = study("x.goal").file(&(first.to_owned() + &String::from_iter((1..4).map(relay)))).check();
    assert_eq!(
        (run.count("completion_time_ps"), &run.json["outcome"]),
        (3 * US + 2 * (1 + 50_000 + 100 * PACKET_PS), &"completed".into())
    );
}

#[test]
fn the_textbook_permutations_have_their_partners() {
    for (kind, partners) in [
        ("'transpose'", [0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15]),
        ("'bit-complement'", [15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0]),
        ("'bit-reverse'", [0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15]),
        ("'shuffle'", [0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15]),
        ("'tornado', dimensions = [4, 4]", [5, 6, 7, 4, 9, 10, 11, 8, 13, 14, 15, 12, 1, 2, 3, 0]),
        ("'tornado'", [6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2, 3, 4, 5]),
    ] {
        let study = of(&[&format!("kind = {kind}, size = '8B', messages = 1, arrivals = 'together'")]);
        let run =
            study.with("topology = { kind = 'torus', dimensions = [8], endpoints_per_router = 2 }").run();
        let expected = (0..).zip(partners).filter(|(from, to)| from != to).map(|(from, to)| [from, to]);
        assert_eq!(run.rows("messages", ["source", "destination"]), Vec::from_iter(expected), "{kind}");
    }
}

#[test]
fn an_application_that_does_not_fit_is_refused_with_its_key_and_a_value_that_would() {
    let stream = "size = '8B', load = 0.1, duration = '1us'";
    for (entry, key, fix) in [
        ("kind = 'halo', size = '8B', dimensions = [4, 5]", "dimensions", "[4, 4]"),
        ("kind = 'halo', size = '8B', dimensions = []", "dimensions", "[16]"),
        ("kind = 'sweep', size = '8B', dimensions = [4, 4], corners = 5", "corners", "1 to 4"),
        ("kind = 'allreduce', size = '8B', ranks_per_endpoint = 257", "ranks_per_endpoint", "1 to 256"),
        ("kind = 'allreduce', size = '8B', after = 'nose'", "after", "\"noise\""),
        ("kind = 'allreduce', size = '8B', after = 'noise'", "after", "`start`"),
        (&format!("kind = 'uniform', {stream}, after = 'line'"), "after", "`start`"),
        (&format!("kind = 'uniform', {stream}, ranks_per_endpoint = 2"), "ranks_per_endpoint", "one rank"),
        (&format!("kind = 'transpose', {stream}, endpoints.count = 12"), "endpoints", "count = 9"),
        (&format!("kind = 'shuffle', {stream}, endpoints.count = 12"), "endpoints", "count = 8"),
        (&format!("kind = 'tornado', {stream}, dimensions = [2, 2]"), "endpoints", "3 or more"),
    ] {
        let refusal =
            of(&[LINE, &format!("name = 'noise', kind = 'uniform', {stream}"), entry]).build().err().unwrap();
        assert!(refusal.key == format!("traffic.2.{key}") && refusal.fix.contains(fix), "{refusal:?}");
    }
}

#[test]
fn a_group_that_does_not_fit_is_refused_with_a_size_that_would() {
    for (keys, size) in [("group_size = 5", 6), ("algorithm = 'rabenseifner'", 4)] {
        let study = |keys: &str| switch(12).traffic(&format!("kind = 'allreduce', size = '1KiB', {keys}"));
        let refusal = study(keys).build().err().expect(keys);
        assert!(
            refusal.key == "traffic.0.group_size" && refusal.fix.contains(&format!("such as {size},")),
            "{refusal}"
        );
    }
}
