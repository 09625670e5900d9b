//! A scenario, its `--set` flags and a file that it names, through to a short sequential run.
//!
//! An input is the scenario, in which lines that begin with `--set=` are flags, and then perhaps a
//! form feed and the contents of `file`.

#![no_main]

use std::fs;

use warpsim::ModelKind;
use warpsim_engine::check::Failure;
use warpsim_engine::sequential::Pause;
use warpsim_fuzz::{scratch, sow};
use warpsim_model::{Bytes, Random, Time};

/// Larger models are built, but not run.
const SMALL: Bytes = Bytes(1 << 20);
const EVENTS: u64 = 3000;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

libfuzzer_sys::fuzz_mutator!(|input: &mut [u8], size: usize, room: usize, seed: u32| {
    let random = &mut Random::new(seed.into(), 0);
    match with_an_extreme(&input[..size], random).filter(|text| text.len() <= room && random.chance(0.7)) {
        Some(text) => {
            input[..text.len()].copy_from_slice(&text);
            text.len()
        }
        None => libfuzzer_sys::fuzzer_mutate(input, size, room),
    }
});

/// Replaces a number, and perhaps its unit. Changing bytes at random seldom leaves a valid scenario.
fn with_an_extreme(text: &[u8], random: &mut Random) -> Option<Vec<u8>> {
    let length =
        |from: usize, is_part: fn(&u8) -> bool| text[from..].iter().take_while(|c| is_part(c)).count();
    let is_start =
        |&i: &usize| text[i].is_ascii_digit() && !text[i - 1].is_ascii_digit() && text[i - 1] != b'.';
    let starts: Vec<_> = (1..text.len()).filter(is_start).collect();
    let start = *starts.get(random.below(starts.len().max(1) as u64) as usize)?;
    let digits = start + length(start, |c| c.is_ascii_digit() || *c == b'.');
    let end = digits + length(digits, u8::is_ascii_alphabetic);
    let unit = match text[digits..end] {
        _ if random.chance(0.5) => std::str::from_utf8(&text[digits..end]).ok()?,
        [.., b'B'] => "B",
        [.., b'b', b'p', b's'] => "bps",
        [.., b's'] => "ps",
        _ => "",
    };
    let number = match random.below(8) {
        0..3 => random.below(10).to_string(),
        3 => ["1e-300", "1e-9", "0.999", "1e300", "inf", "nan", "-1"][random.below(7) as usize].into(),
        _ => ((1u128 << random.below(65)) - u128::from(random.below(2))).to_string(),
    };
    Some([&text[..start], number.as_bytes(), unit.as_bytes(), &text[end..]].concat())
}

fn run(input: &[u8]) {
    let mut parts = input.splitn(2, |&byte| byte == b'\x0c');
    let text = String::from_utf8_lossy(parts.next().unwrap());
    let (flags, lines): (Vec<_>, Vec<_>) = text.lines().partition(|line| line.starts_with("--set="));
    let folder = scratch();
    let scenario = folder.path().join("scenario.toml");
    fs::write(&scenario, lines.join("\n")).unwrap();
    parts.for_each(|contents| fs::write(folder.path().join("file"), contents).unwrap());

    let models = [ModelKind::of::<warpsim_network::Network>(), ModelKind::of::<warpsim_phold::Phold>()];
    let arguments = [scenario.to_str().unwrap()].into_iter().chain(flags);
    let Ok((simulation, footprint)) = warpsim::load(arguments, &models) else { return };
    if footprint > SMALL {
        return;
    }
    simulation.expected_end();
    let mut replay = simulation.replay(None);
    match replay.run(Time::MAX, EVENTS) {
        Ok(Pause::Ended) => drop(replay.conclude().expect("the model failed at its end")),
        Ok(_) => {}
        Err(Failure::Hook(panic)) => panic!("{panic}"),
        Err(Failure::Witness(_)) => unreachable!("only the check mode has a witness"),
        // That is status 1, and no verdict. A scenario can ask for so many packets, but must meet no other limit.
        Err(Failure::Impossible(bug))
            if bug.is_limit() && bug.reason.ends_with("packets from one endpoint") => {}
        Err(Failure::Impossible(bug) | Failure::Handler(bug)) => {
            let is_planted = ["duplicate-", "stale-hello"].iter().any(|kind| text.contains(kind));
            assert!(is_planted && !bug.reason.contains("panicked"), "a sound design halted: {bug:?}");
        }
    }
}

/// Each topology, with each kind of traffic and of fault in turn.
fn seeds() -> Vec<Vec<u8>> {
    let [base, topologies, extras] = include_str!("scenario.seeds").split("\n====\n").collect::<Vec<_>>()[..]
    else {
        panic!("the seeds come in three parts")
    };
    let each = |part: &'static str| part.split("\n--\n");
    let pairs = each(topologies).flat_map(|topology| each(extras).map(move |extra| (topology, extra)));
    let seed = |(topology, extra)| format!("{base}\n{extra}\n{topology}").replace("^L", "\x0c").into_bytes();
    let phold = format!("{}--set=phold.lps=9\n", include_str!("../../scenarios/phold-remote.toml"));
    pairs.map(seed).chain([phold.into_bytes()]).collect()
}
