//! Traffic from files through the command line: any parallel run leaves the sequential run's result.

#![allow(clippy::disallowed_methods)]

#[path = "../../network/tests/network/chakra_writer.rs"]
#[expect(dead_code, reason = "the network's tests use the rest")]
mod chakra_writer;
mod deadline;
#[path = "kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;

use std::fmt::Write;
use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};
use std::time::Duration;

use program::{Finished, Program};
use tempfile::TempDir;

const RANKS: u32 = 24;
const NETWORK: &str = r#"
    topology = { kind = "dragonfly", groups = 6, routers_per_group = 2, endpoints_per_router = 2, global_links_per_router = 3 }
    links = { bandwidth = "100Gbps", loss = 0.01, latency = { endpoint = "10ns", local = "50ns", global = "300ns" } }
    router = { delay = "30ns", buffer = "8KiB" }
    routing.kind = "spray"
    transport = { mtu = "1KiB", window = "8KiB", retransmit_after = "8us" }
    output.records = ["messages"]
    traffic = [
        { kind = "trace", file = "a.goal", eager_limit = "2KiB" },
        { kind = "trace", file = "a.cm", time_unit = "ns", start = "1us" },
        { kind = "trace", file = "a.csv", endpoints = { first = 1, stride = 2 } },
        { kind = "uniform", messages = 8, load = 0.05, size = { cdf = "sizes" } },
    ]
"#;

/// Rounds in which each rank sends to two others, takes whatever comes, and computes.
fn goal(rounds: u32) -> String {
    let mut text = format!("num_ranks {RANKS}\n");
    for rank in 0..RANKS {
        writeln!(text, "rank {rank} {{\nc0: calc {rank}").unwrap();
        for round in 0..rounds {
            let next = round + 1;
            for (name, ahead, size) in [("a", 1, 100), ("b", 2 + round % 20, 3000)] {
                let (to, op) = ((rank + ahead) % RANKS, format!("{name}{round}"));
                writeln!(
                    text,
                    "s{op}: send {size}b to {to} tag {round} nic {}\ns{op} requires c{round}",
                    ahead % 2
                )
                .unwrap();
                writeln!(text, "r{op}: recv 3000b from -1 tag {round}\nr{op} irequires c{round}").unwrap();
                writeln!(text, "c{next} requires r{op}\nc{next} requires s{op}").unwrap();
            }
            writeln!(text, "c{next}: calc {} cpu {}", 50 * (rank % 5), round % 2).unwrap();
        }
        text.push_str("}\n");
    }
    text
}

/// Waves of flows. Each wave's trigger is of another kind, and is signalled from all over the network.
fn matrix(waves: u32) -> String {
    let mut text = format!("Nodes {RANKS}\nConnections {}\nTriggers {waves}\n", waves * RANKS);
    for wave in 1..=waves {
        let start = if wave == 1 { "start 7".to_owned() } else { format!("trigger {}", wave - 1) };
        for rank in 0..RANKS {
            let (to, end) = ((rank + wave) % RANKS, ["send", "recv"][rank as usize % 2]);
            writeln!(text, "{rank}->{to} {start} size 2500 {end}_done_trigger {wave}").unwrap();
        }
        let kind = ["oneshot", "multishot", &format!("barrier count {RANKS}")][wave as usize % 3].to_owned();
        writeln!(text, "trigger id {wave} {kind}").unwrap();
    }
    text
}

fn workload(rounds: u32) -> (Program, TempDir) {
    let folder = TempDir::new().unwrap();
    let csv: String =
        (0..100).map(|n| format!("{},{},{},900\n", n * 7919 % 100 * 50_000, n % 12, n % 7)).collect();
    let (goal, matrix, sizes) = (goal(rounds), matrix(rounds), "0 0\n500 80\n9000 100");
    for (name, text) in
        [("a.toml", NETWORK), ("a.goal", &goal), ("a.cm", &matrix), ("a.csv", &csv), ("sizes", sizes)]
    {
        fs::write(folder.path().join(name), text).unwrap();
    }
    (Program::warpsim(&folder.path().join("a.toml")), folder)
}

fn all_agree(settings: &str) -> Finished {
    let (program, _folder) = workload(12);
    let reference = program.run(&format!("--sequential {settings}"));
    let wild = "--workers 5 --optimism unbounded --delay-messages 200us";
    for way in ["--check-handlers", "--workers 3", wild, "--hosts 2 --workers 4"] {
        let run = program.run(&format!("{way} {settings}"));
        assert_eq!(run.result(), reference.result(), "{way}");
        assert!(run.file("tables/messages.parquet") == reference.file("tables/messages.parquet"), "{way}");
    }
    reference
}

fn finished(run: &Finished) -> [bool; 3] {
    let result = run.json("result.json");
    [0, 1, 2].map(|entry| result["network"]["traffic"][entry]["trace"]["finished"].as_bool().unwrap())
}

/// In two members, as files that were joined are.
fn gzipped(bytes: &[u8]) -> Vec<u8> {
    let (mut packed, (first, second)) = (Vec::new(), bytes.split_at(bytes.len() / 2));
    for part in [first, second] {
        flate2::read::GzEncoder::new(part, flate2::Compression::fast()).read_to_end(&mut packed).unwrap();
    }
    packed
}

#[test]
fn a_gzipped_trace_is_known_by_its_name_and_is_refused_if_it_is_cut_short() {
    let (program, folder) = workload(1);
    let chakra = chakra_writer::file(&[chakra_writer::Node::collective(0, 4096, "pair")]);
    let run = |file: &str| {
        program.run(&format!("--workers 2 --set traffic=[{{kind='trace',file='{file}',endpoints.count=2}}]"))
    };
    for (name, bytes) in [("0.et", &chakra[..]), ("1.et", &chakra), ("json", br#"{"pair": [0, 1]}"#)] {
        fs::write(folder.path().join(format!("plain.{name}")), bytes).unwrap();
        fs::write(folder.path().join(format!("same.{name}")), gzipped(bytes)).unwrap();
        fs::write(folder.path().join(format!("own.{name}.gz")), gzipped(bytes)).unwrap();
    }
    let [plain, same, own] = ["plain.0.et", "same.0.et", "own.0.et.gz"]
        .map(|file| run(file).json("result.json")["network"].take());
    assert!(plain["bytes_delivered"] == 8192 && same == plain && own == plain, "{plain}");
    let packed = gzipped("0,0,1,900\n".repeat(100).as_bytes());
    fs::write(folder.path().join("cut.csv.gz"), &packed[..packed.len() - 9]).unwrap();
    let refusal = run("cut.csv.gz");
    assert!(refusal.status == Some(2) && refusal.stderr.contains("gzip"), "{}", refusal.stderr);
}

#[test]
fn a_small_gzipped_trace_that_unpacks_to_a_very_large_one_is_not_held() {
    let (program, folder) = workload(2);
    let (file, clean) = (folder.path().join("a.csv"), program.run("--sequential").json("result.json"));
    let padding = gzipped(format!("{:4095}\n", "").repeat(1 << 8).as_bytes()).repeat(1 << 8);
    fs::write(&file, [gzipped(&fs::read(&file).unwrap()), padding].concat()).unwrap();
    let run = program.run("--workers 2");
    assert_eq!(run.json("result.json")["network"], clean["network"]);
    assert!(run.file("job.json").unwrap().len() < 1 << 20);
}

#[test]
fn ranks_whose_nics_have_endpoints_of_their_own_agree() {
    let settings = "--set traffic.0.nics=2 --set topology.endpoints_per_router=4";
    assert_eq!(finished(&all_agree(settings)), [true; 3]);
}

#[test]
fn traces_agree() {
    assert_eq!(finished(&all_agree("")), [true; 3]);
    assert_eq!(finished(&all_agree("--set transport.kind=none --set links.loss=0")), [true; 3]);
}

#[test]
fn traces_that_the_network_cuts_short_agree_on_what_waits_for_what() {
    let run = all_agree("--set transport.max_retries=0");
    assert_eq!(finished(&run), [false; 3]);
    assert!(run.result().contains("which the network did not deliver"));
}

#[test]
fn traces_go_on_from_checkpoints_with_other_workers() {
    let (program, _folder) = workload(12);
    let mut run = program.run("--workers 2 --until 3us");
    assert_eq!(run.status, Some(0));
    for flags in ["--workers 5 --until 20us", "--workers 3"] {
        run = program.run_after(run, flags);
        assert!(
            run.status == Some(0) && run.lines.iter().any(|line| line["type"] == "resumed"),
            "{}",
            run.stderr
        );
    }
    assert_eq!(run.result(), program.run("--sequential").result());
}

#[test]
fn check_refuses_a_malformed_file_and_warns_of_one_that_cannot_finish() {
    let (_, folder) = workload(1);
    let check = |name: &str, text: &str| {
        fs::write(folder.path().join(name), text).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
        let output = command.arg("check").arg(folder.path().join("a.toml")).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (status, words) = check("a.goal", "num_ranks 2\nrank 1 {\nlate: recv 1b from 0\n}");
    assert!(status == Some(0) && words.contains("line 3, rank 1: `late:"), "{words}");
    let (status, words) = check("a.cm", "Nodes 2\nConnections 2\n0->1 start 0 size 1");
    assert!(status == Some(2) && words.contains("a.cm, line 2"), "{words}");
}

#[test]
fn files_give_the_same_result_gzipped_in_utf_16_with_a_byte_order_mark_or_with_cr_line_ends() {
    let (program, folder) = workload(2);
    let files = ["a.toml", "a.goal", "a.cm", "a.csv", "sizes"].map(|name| {
        let top = match name {
            "a.goal" => "// Zürich",
            "a.csv" => "# Zürich\ntime_ps,source,destination,bytes",
            "sizes" => "# Zürich\nbytes cdf",
            _ => "# Zürich",
        };
        let path = folder.path().join(name);
        (format!("{top}\n{}", fs::read_to_string(&path).unwrap()), path)
    });
    let clean = program.run("--sequential").json("result.json")["network"].take();
    let ways: [fn(&str) -> Vec<u8>; 4] = [
        |text| gzipped(text.as_bytes()),
        |text| format!("\u{feff}{text}").into(),
        |text| {
            format!("\u{feff}{text}")
                .replace('\n', "\r\n")
                .encode_utf16()
                .flat_map(u16::to_le_bytes)
                .collect()
        },
        |text| text.replace('\n', "\r").into(),
    ];
    for save in ways {
        files.iter().for_each(|(text, path)| fs::write(path, save(text)).unwrap());
        assert_eq!(program.run("--sequential").json("result.json")["network"], clean);
    }
    fs::write(folder.path().join("sizes"), b"0 0\n9 1 # Z\xfcrich").unwrap();
    let run = program.run("--sequential");
    assert!(run.status == Some(2) && run.stderr.contains("line 2 is not UTF-8"), "{}", run.stderr);
}

#[test]
fn workers_hold_neither_the_file_nor_the_operations_that_they_do_not_run() {
    // They wait for a message that never comes, so no rank gets as far as these.
    let unreached = (1..400_000).map(|step| format!("c{step}: calc 1\nc{step} requires c{}\n", step - 1));
    let goal = format!("num_ranks 2\nrank 0 {{\nc0: recv 1b from 1\n{}}}", String::from_iter(unreached));
    let (program, folder) = workload(1);
    let worker_memory = || program.run("--workers 2").count("peak_worker_rss_bytes");
    let before = worker_memory();
    fs::write(folder.path().join("a.goal"), &goal).unwrap();
    let growth = worker_memory().saturating_sub(before);
    assert!(growth < goal.len() as u64 / 2, "{growth} bytes more, for a file of {}", goal.len());
}

#[test]
fn reading_a_file_holds_its_text_and_its_operations_only_once() {
    const RANKS: usize = 1024;
    let step = |step| format!("c{step}: calc 1\nc{step} requires c{}\n", step - 1);
    let block = String::from_iter((1..1000).map(step));
    let blocks = (0..RANKS).map(|rank| format!("rank {rank} {{\nc0: calc 1\n{block}}}\n"));
    let goal = format!("num_ranks {RANKS}\n{}", String::from_iter(blocks));
    let folder = tempfile::tempdir().unwrap();
    let scenario = "topology = { kind = 'mesh', dimensions = [8], endpoints_per_router = 128 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '25ns', local = '50ns' } }
        router = { delay = '100ns', buffer = '64KiB' }
        traffic = [{ kind = 'trace', file = 'a.goal' }]";
    fs::write(folder.path().join("a.toml"), scenario).unwrap();
    fs::write(folder.path().join("a.goal"), &goal).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
    let mut check =
        command.args(["check", "a.toml"]).current_dir(&folder).stdout(Stdio::null()).spawn().unwrap();
    let status = format!("/proc/{}/status", check.id());
    let peak_so_far = || {
        std::thread::sleep(Duration::from_millis(5));
        let text = fs::read_to_string(&status).ok()?;
        Some(text.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<usize>().ok()? << 10)
    };
    let peak = std::iter::from_fn(peak_so_far).max().unwrap();
    assert!(check.wait().unwrap().success());
    // The text is there once more while it is parsed, and the program itself takes some.
    assert!(peak < goal.len() * 9 / 2, "{peak} bytes, for a file of {}", goal.len());
}

#[test]
fn a_file_that_several_entries_name_is_compiled_once() {
    let (program, folder) = workload(1);
    let lines = (0..300_000).map(|n| format!("c{n}: calc {n}\n"));
    let goal = format!("num_ranks 2\nrank 1 {{\nsend 1b to 0\n{}}}", String::from_iter(lines));
    fs::write(folder.path().join("a.goal"), goal).unwrap();
    let entry =
        |nth: &u32| format!("{{kind='trace',file='a.goal',start='{nth}us',endpoints.first={}}}", 2 * nth);
    let run = |entries: &[u32]| {
        program.run(&format!(
            "--workers 2 --set traffic=[{}]",
            Vec::from_iter(entries.iter().map(entry)).join(",")
        ))
    };
    let result = run(&[0, 1, 2]).json("result.json");
    assert_eq!(result.to_string().matches("no receive takes").count(), 1, "only the first has a dry run");
    let end = |entry: usize| result["network"]["traffic"][entry]["trace"]["end_time_ps"].as_u64().unwrap();
    assert_eq!([0, 1, 2].map(end), [0, 1, 2].map(|nth| 150_000 * 299_999 * 1000 + nth * 1_000_000));
    let cramped = format!(
        "--sequential --set traffic=[{},{{kind='trace',file='a.goal',endpoints.count=1}}]",
        entry(&0)
    );
    assert!(program.run(&cramped).stderr.contains("line 1: this needs 2 endpoints"));
}

#[test]
fn a_very_large_trace_is_known_by_its_hash_and_is_never_held_whole() {
    let (program, folder) = workload(2);
    let (file, clean) = (folder.path().join("a.csv"), program.run("--sequential").json("result.json"));
    let padded = fs::read_to_string(&file).unwrap() + &format!("{:4095}\n", "").repeat(1 << 16);
    fs::write(&file, &padded).unwrap();
    let run = program.run("--workers 2 --hosts 2");
    assert_eq!(run.json("result.json")["network"], clean["network"]);
    assert!(run.file("job.json").unwrap().len() < 1 << 20);
    let verify =
        || Command::new(env!("CARGO_BIN_EXE_warpsim")).arg("verify").arg(run.folder()).output().unwrap();
    assert!(verify().status.success());
    fs::write(&file, padded.replacen("900", "901", 1)).unwrap();
    let refusal = String::from_utf8(verify().stderr).unwrap();
    assert!(refusal.contains("can't read") && refusal.contains("began"), "{refusal}");
    let refusal = program.run_after(run, "--workers 2");
    assert!(refusal.stderr.contains("the file a.csv has changed"), "{}", refusal.stderr);
}

#[test]
fn workers_find_a_chakra_trace_that_has_no_dependencies_or_no_nodes() {
    let (program, folder) = workload(1);
    for nodes in [&[chakra_writer::Node::collective(0, 4096, "")][..], &[]] {
        for name in ["job.0.et", "job.1.et"] {
            fs::write(folder.path().join(name), chakra_writer::file(nodes)).unwrap();
        }
        let run = |flags| {
            program
                .run(&format!("--set traffic=[{{kind='trace',file='job.0.et',endpoints.count=2}}] {flags}"))
                .result()
        };
        assert_eq!(run("--workers 2"), run("--sequential"));
    }
}

#[test]
fn a_what_if_notices_that_files_of_a_trace_have_come_or_gone() {
    let (program, folder) = workload(1);
    let flags = "--set traffic=[{kind='trace',file='job.0.et'}] --workers 2";
    let set_ranks = |ranks| {
        for rank in 0..24 {
            let path = folder.path().join(format!("job.{rank}.et"));
            _ = fs::remove_file(&path);
            if rank < ranks {
                fs::write(path, chakra_writer::file(&[chakra_writer::Node::compute(10 + rank, 0)])).unwrap();
            }
        }
    };
    for (before, after) in [(1, 24), (24, 1)] {
        set_ranks(before);
        let parent = program.run(&format!("{flags} --keep-checkpoints --checkpoint-at 5us"));
        set_ranks(after);
        let what_if = program.run(&format!("{flags} --from {}", parent.folder().display()));
        assert_eq!(what_if.result(), program.run(flags).result());
        assert_ne!(what_if.result(), parent.result());
    }
}

#[test]
fn a_what_if_is_refused_if_the_files_of_a_trace_no_longer_fit_its_endpoints() {
    let (program, folder) = workload(1);
    let allreduce = || chakra_writer::Node::collective(0, 64 << 10, "");
    let nodes = Vec::from_iter([allreduce()].into_iter().chain((0..9).map(|last| allreduce().after(last))));
    let set_ranks = |ranks| {
        for (rank, file) in (0..8).map(|rank| (rank, folder.path().join(format!("job.{rank}.et")))) {
            _ = if rank < ranks {
                fs::write(file, chakra_writer::file(&nodes))
            } else {
                fs::remove_file(file)
            };
        }
    };
    for (before, after) in [(4, 8), (8, 4)] {
        let flags =
            format!("--set traffic=[{{kind='trace',file='job.0.et',endpoints.count={before}}}] --workers 2");
        set_ranks(before);
        let parent = program.run(&format!("{flags} --keep-checkpoints"));
        set_ranks(after);
        let what_if = program.run(&format!("{flags} --from {}", parent.folder().display()));
        assert_eq!((what_if.status, what_if.file("result.json")), (Some(2), None));
        assert_eq!(what_if.stderr, program.run(&flags).stderr);
        assert_eq!(parent.status, Some(0));
    }
}

#[test]
fn a_chakra_trace_that_comes_before_a_very_large_one_is_a_part_of_the_job() {
    let (program, folder) = workload(1);
    let write = |stem: &str, bytes, padding: &[u8]| {
        let file = [&chakra_writer::file(&[chakra_writer::Node::collective(0, bytes, "")]), padding].concat();
        (0..2).for_each(|rank| fs::write(folder.path().join(format!("{stem}.{rank}.et")), &file).unwrap());
    };
    // A node of 2²⁷ + 9 bytes: the id 1, the type of a computation, and a name of 2²⁷ bytes.
    let long_node =
        [&[0x89, 0x80, 0x80, 0x40, 0x08, 1, 0x18, 4, 0x12, 0x80, 0x80, 0x80, 0x40][..], &vec![b'n'; 1 << 27]];
    write("first", 4096, &[]);
    write("second", 4096, &long_node.concat());
    let flags = "--set traffic=[{kind='trace',file='first.0.et',endpoints.count=2},\
                 {kind='trace',file='second.0.et',endpoints.count=2}] --sequential";
    let run = program.run(flags);
    assert!(run.file("result.json").is_some(), "{}", run.stderr);
    write("first", 8192, &[]);
    let refusal = program.run_after(run, flags);
    assert!(refusal.stderr.contains("the file first.0.et has changed"), "{}", refusal.stderr);
}
