//! A model in safe Rust gets the sequential result, or is told what it does wrong. It never gets another result,
//! and never hangs.

use crate::program::{Finished, Program, Running};

/// Checks that a run has published nothing, and has said all of `phrases`, however its lines are wrapped.
#[track_caller]
pub fn assert_named(run: &Finished, phrases: &[&str]) {
    let words =
        Vec::from_iter(run.stderr.split_whitespace().filter(|word| !["│", "|"].contains(word))).join(" ");
    assert!(run.status == Some(1) && phrases.iter().all(|phrase| words.contains(phrase)), "{words}");
    assert_eq!((run.file("result.json"), run.file("diagnostic.json")), (None, None));
}

#[test]
fn a_model_with_no_bad_habit_passes_the_check() {
    let game = Program::habit("none");
    assert_eq!(game.run("--check-handlers").result(), game.run("--workers 2").result());
}

#[test]
fn a_list_that_start_takes_from_the_model_moves_with_its_lp() {
    let game = Program::habit("moves-list-in-start");
    assert_eq!(game.run("--workers 2 --optimism none").result(), game.run("--sequential").result());
}

#[test]
fn the_check_names_a_start_that_changes_the_model() {
    assert_named(
        &Program::habit("moves-list-in-start").run("--check-handlers"),
        &["LP 0", "`start` did something else"],
    );
}

#[test]
fn a_prefix_is_checked_even_in_a_folder_whose_run_is_over() {
    for (habit, status) in [("moves-list-in-start", 1), ("none", 0)] {
        let game = Program::habit(habit);
        let whole = game.run("--sequential");
        let account = whole.json("run.json");
        let checked = game.run_after(whole, "--check-handlers --until 1ns");
        assert_eq!((checked.status, checked.json("run.json")), (Some(status), account), "{}", checked.stderr);
    }
}

#[test]
fn the_check_names_a_handler_that_keeps_memory_from_before_the_run() {
    assert_named(
        &Program::habit("pools-lists").run("--check-handlers"),
        &["allocated before the run", "Copy"],
    );
}

#[test]
fn the_check_names_a_handler_that_leaves_a_state_too_deep_to_be_saved() {
    assert_named(
        &Program::habit("nests-deeply").run("--check-handlers"),
        &["the handler of LP", "too deeply"],
    );
}

#[test]
fn a_handler_whose_stack_overflows_in_the_allocator_is_named() {
    for flags in ["--sequential", "--check-handlers", "--workers 2"] {
        assert_named(&Program::habit("recurses").run(flags), &["the handler of LP", "endless recursion"]);
    }
}

#[test]
fn so_is_it_where_the_user_has_asked_the_c_library_for_one_heap() {
    let (mut command, out) = Program::habit("recurses").command("--sequential");
    command.env("MALLOC_ARENA_MAX", "1");
    assert_named(&Running::new((command, out)).finish(), &["the handler of LP", "endless recursion"]);
}

#[test]
fn a_handler_whose_stack_overflows_while_it_prints_is_named() {
    for flags in ["--sequential", "--check-handlers", "--workers 2"] {
        let run = Program::habit("recurses-and-prints").run(flags);
        assert_named(&run, &["the handler of LP", "endless recursion"]);
    }
}

/// As when a batch job has a larger stack than its user's shell.
#[test]
fn explain_names_a_handler_that_needs_more_stack_than_it_has() {
    let game = Program::habit("fails-deep-down");
    let run = game.run_with_limit("-Ss 8192", "--sequential");
    assert_eq!(run.status, Some(3), "{}", run.stderr);
    let Finished { status, stderr, .. } = game.explain_with_limit(run, "-Ss 1024");
    assert!(status == Some(1) && stderr.contains("the handler of LP"), "{status:?}: {stderr}");
}

#[test]
fn a_model_that_uses_rayon_gets_the_sequential_result() {
    let game = Program::habit("uses-rayon");
    assert_eq!(game.run("--workers 2").result(), game.run("--sequential").result());
}

#[test]
fn a_build_that_leaves_a_thread_running_is_named() {
    assert_named(&Program::habit("keeps-thread").run("--workers 2"), &["`build` left a thread running"]);
}

#[test]
fn a_build_that_waits_for_a_thread_that_workers_do_not_have_is_named() {
    assert_named(
        &Program::habit("awaits-rayon-in-build").run("--workers 2"),
        &["`build` waits", "`rayon::spawn`"],
    );
}

#[test]
fn a_handler_that_waits_for_ever_is_named() {
    for flags in ["--sequential", "--workers 2"] {
        let run = Program::habit("deadlocks").run(&format!("{flags} --handler-limit 500ms"));
        assert_named(&run, &["the handler of LP", "a lock or a thread"]);
    }
}

#[test]
fn a_panic_in_a_hook_is_reported_as_that_and_not_as_a_bug_of_the_design() {
    let (sequential, safe, speculative) =
        ("--sequential", "--workers 2 --optimism none", "--workers 2 --optimism unbounded");
    for (habit, hook, runs) in [
        ("anticipate", "`anticipate`", &[sequential, speculative][..]),
        ("hash", "an event's `Hash`", &[sequential, safe, speculative]),
        ("serialize", "a state's `Serialize`", &["--check-handlers", speculative]),
    ] {
        for flags in runs {
            let run = Program::habit(&format!("panics-in-{habit}")).run(flags);
            assert_named(&run, &[&format!("{hook} panicked at"), "habits.rs", "butterfingers"]);
        }
    }
}

#[test]
fn a_panic_between_two_handlers_is_blamed_on_no_design_handler_or_machine() {
    let run = Program::habit("panics-in-advancer").run("--workers 2 --optimism none");
    assert_named(&run, &["the engine panicked", "habits.rs", "butterfingers", "a bug in the program"]);
    assert_eq!(run.stderr.contains("recovering"), !cfg!(debug_assertions), "{}", run.stderr);
}

#[test]
fn one_in_a_quantum_that_the_reference_never_meets_changes_no_result() {
    let game = Program::habit("panics-in-from-alarm");
    let run = game.start("--workers 2 --optimism none").finish();
    assert!(run.stderr.contains("run again with care"), "{}", run.stderr);
    assert_eq!(run.result(), game.run("--sequential").result());
}

#[test]
fn a_panic_in_start_or_finish_halts_the_run_though_a_later_lp_would_abort_it() {
    for game in ["fails-twice-in-start", "fails-twice-in-finish"].map(Program::habit) {
        let expected = game.run("--sequential").json("diagnostic.json");
        for flags in ["--workers 2", "--hosts 2 --workers 2"] {
            assert_eq!(game.run(flags).json("diagnostic.json"), expected, "{flags}");
        }
    }
}

#[test]
fn the_first_finish_that_never_returns_is_named() {
    for flags in ["--sequential", "--workers 2"] {
        let run = Program::habit("loops-in-finish").run(&format!("{flags} --handler-limit 300ms"));
        assert_named(&run, &["the finish of LP 5,", "endless loop"]);
    }
}

#[test]
fn a_finish_that_needs_a_large_stack_gives_a_partial_result() {
    let [expected, partial] = ["--sequential", "--workers 2"].map(|flags| {
        Program::habit("finishes-deep-down").run(&format!("{flags} --until 100ns")).json("partial.json")
    });
    assert_eq!(partial, expected);
}

const STOPPED_EARLY: [&str; 3] =
    ["--sequential --until 100ns", "--workers 2 --until 100ns", "--hosts 2 --workers 2 --until 100ns"];

#[test]
fn a_panic_in_finish_only_costs_the_partial_result_though_a_later_lp_would_abort() {
    for flags in STOPPED_EARLY {
        let run = Program::habit("fails-twice-in-finish").run(flags);
        assert_eq!((run.status, run.file("partial.json")), (Some(0), None), "{flags}: {}", run.stderr);
        assert!(run.stderr.contains("`finish` panicked"), "{flags}: {}", run.stderr);
    }
}

#[test]
fn the_first_finish_of_a_partial_result_that_never_returns_is_named() {
    for flags in STOPPED_EARLY {
        let run = Program::habit("loops-in-finish").run(&format!("{flags} --handler-limit 300ms"));
        assert_named(&run, &["the finish of LP 5,", "endless loop"]);
    }
}
