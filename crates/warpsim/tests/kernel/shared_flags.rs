//! `--check-handlers` names a call that depends on what any other writes outside its LP, and lets a cache be.

use crate::habits::assert_named;
use crate::program::Program;

const CACHES: [&str; 6] = ["costly", "memo", "slots", "counts", "file", "thread"];

#[track_caller]
fn assert_reader_is_named(settings: &str, words: &[&str]) {
    println!("{settings}");
    let run = Program::flags(settings).run("--check-handlers");
    assert_named(&run, &[words, &["in a new process", "outside its LP"]].concat());
}

#[test]
fn a_flag_is_named_wherever_it_is_kept() {
    for place in ["static", "thread-local", "model", "arc", "lazy", "list"] {
        assert_reader_is_named(&format!("place={place} writer=reader"), &["LP 19", "no other call"]);
        assert_reader_is_named(&format!("place={place} writer=renewer"), &["LP 19", "Tick(42) at LP 0"]);
    }
}

#[test]
fn so_is_a_counter_that_only_repeated_events_bring_high_enough() {
    assert_reader_is_named("writer=counter", &["LP 19", "Tick(42) at LP 0"]);
}

#[test]
fn so_are_two_flags_that_a_sequential_run_never_has_up_together() {
    assert_reader_is_named("writer=pair", &["LP 19", "Tick(45) at LP 1"]);
}

#[test]
fn so_is_a_flag_that_only_a_hint_raises() {
    assert_reader_is_named("writer=hint", &["LP 19", "Tick(42)"]);
}

#[test]
fn so_is_one_among_many_lps() {
    for writer in ["namesake", "renewer"] {
        assert_reader_is_named(&format!("lps=200 writer={writer}"), &["LP 199"]);
    }
}

#[test]
fn so_is_one_that_is_read_once_in_a_long_run_long_after_or_before_it_is_up() {
    for ticks in ["raising=3 reading=795", "raising=795 reading=3"] {
        assert_reader_is_named(&format!("lps=2 ticks=800 ballast=100000 writer=renewer {ticks}"), &["LP 1"]);
    }
}

#[test]
fn no_cache_hides_a_flag() {
    for cache in CACHES {
        for writer in ["reader", "renewer"] {
            assert_reader_is_named(&format!("cache={cache} writer={writer}"), &["LP 19"]);
        }
    }
}

#[test]
fn nor_do_caches_that_together_take_more_room_than_the_check_has() {
    assert_reader_is_named("cache=reserves writer=renewer", &["LP 19", "Tick(42) at LP 0"]);
}

#[test]
fn nor_does_a_call_that_changes_more_than_the_check_has_room_to_list() {
    let run = Program::flags("cache=scratch writer=renewer").run_with_limit("-v 1000000", "--check-handlers");
    assert_named(&run, &["LP 19", "Tick(42) at LP 0"]);
}

#[test]
fn a_costly_cache_that_serves_as_a_flag_is_named() {
    assert_reader_is_named("lps=2 ticks=20000 reading=10000 writer=filler", &["LP 1", "no other call"]);
    assert_reader_is_named("lps=2 writer=reading-filler", &["LP 1", "no other call"]);
}

#[test]
fn so_is_one_that_the_reader_fills_throughout_a_long_run() {
    let run = Program::flags("lps=2 ticks=40000 reading=20000 writer=reading-filler").run("--check-handlers");
    assert_named(&run, &["LP 1", "can't be checked", "Fill the table in `build`"]);
}

#[test]
fn so_is_one_that_it_fills_only_while_a_flag_is_up() {
    let model = Program::flags("lps=2 ticks=4000 reading=3000 raising=3500 writer=prompted-filler");
    assert_named(&model.run("--check-handlers"), &["LP 1", "can't be checked", "Fill the table in `build`"]);
}

#[test]
fn so_is_a_flag_that_is_raised_by_a_call_with_a_thread() {
    assert_reader_is_named("cache=thread writer=renewer raising=40", &["LP 19", "Tick(40) at LP 0"]);
}

#[test]
fn or_by_one_that_has_the_kernel_write_into_the_model() {
    assert_reader_is_named("cache=file writer=renewer raising=40", &["LP 19", "Tick(40) at LP 0"]);
}

#[test]
fn a_model_does_not_pass_with_more_such_calls_than_can_be_tried() {
    let run = Program::flags("cache=thread writer=renewer ticks=1000 raising=900").run("--check-handlers");
    assert_named(&run, &["can't be checked", "starts a thread"]);
}

#[test]
fn a_cache_passes_the_check_and_so_does_a_flag_that_nothing_reads() {
    for cache in CACHES {
        let model = Program::flags(&format!("cache={cache} writer=renewer reading=99"));
        assert_eq!(model.run("--check-handlers").result(), model.run("--workers 2").result(), "{cache}");
    }
}

#[test]
fn so_do_handlers_that_allocate_more_in_turn_than_the_check_has_room_for_at_once() {
    let model = Program::flags("cache=buffers lps=2 ticks=40");
    assert_eq!(
        model.run_with_limit("-v 1000000", "--check-handlers").result(),
        model.run("--sequential").result()
    );
}
