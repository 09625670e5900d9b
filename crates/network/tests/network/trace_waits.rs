//! What is said of a trace that does not finish.

use crate::study::{Study, UNRELIABLE};
use crate::traces::{goal, matrix, waits, warnings};

#[test]
fn a_cycle_is_named_before_the_run_and_after_it() {
    let study = goal(&["z: calc 1; a: calc 2; b: calc 3; z requires a; a requires b; b irequires a; calc 4"]);
    let expected = [
        "a: calc 2ns | b (line 5) to finish, in a cycle",
        "b: calc 3ns | a (line 4) to start, in a cycle",
        "z: calc 1ns | a (line 4) to finish",
    ];
    assert_eq!(waits(&study), expected);
    let warning = warnings(study);
    assert!(
        warning.contains("3 of the 4 operations") && warning.contains("line 4, rank 0: `a: calc 2ns`"),
        "{warning}"
    );
}

#[test]
fn a_receive_says_what_became_of_its_send() {
    let expected = [
        "a: recv from 1 tag 0 | the message of rank 1's d (line 9), which is never sent",
        "c: recv from any tag 3 | a message, but no send matches it",
        "b: send 70000b to 1 tag 0 | a (line 3) to finish",
        "d: send 1b to 0 tag 0 | c (line 8) to finish",
    ];
    let blocks = [
        "a: recv 1b from 1; b: send 70000b to 1; b requires a",
        "c: recv 1b from -1 tag 3; d: send 1b to 0; d requires c",
    ];
    assert_eq!(waits(&goal(&blocks)), expected);
    let unwanted = "send 70000b to 1 tag 0 | rank 1 to receive it, as it is above `eager_limit`";
    assert_eq!(waits(&goal(&["send 70000b to 1", ""])), [unwanted]);
}

#[test]
fn a_trigger_that_never_fires_is_named() {
    let flows = "0->1 id 1 start 0 size 1 send_done_trigger 1;2->3 id 2 trigger 1 size 1;";
    let starved = "a signal that no flow is left to give, having had 1";
    assert_eq!(
        waits(&matrix(&format!("{flows}trigger id 1 barrier count 2"))),
        [
            &format!("trigger 1: barrier count 2 | {starved}"),
            "flow 2: 2->3 size 1 | trigger 1 (line 4) to fire"
        ]
    );
    assert_eq!(
        waits(&matrix(&format!("{flows}trigger id 1 multishot;4->5 trigger 1 size 1"))),
        [&format!("trigger 1: multishot | {starved}"), "4->5 size 1 | trigger 1 (line 4) to fire"]
    );
}

#[test]
fn a_message_that_the_network_lost_is_blamed_for_what_waits_on_it() {
    let cut = |study: Study| study.fault("kind = 'router-down', at = '0ns', router = 0");
    let study = cut(goal(&["s: send 1b to 1", "recv 1b from 0"]));
    assert_eq!(
        waits(&study),
        ["recv from 0 tag 0 | the message of rank 0's s (line 3), which the network did not deliver"]
    );
    assert_eq!(warnings(study), "");
    let chain =
        cut(matrix("0->1 start 0 size 1 send_done_trigger 1;0->2 trigger 1 size 1;trigger id 1 oneshot"));
    for study in [chain.with(UNRELIABLE), chain] {
        assert_eq!(waits(&study)[0], "0->1 size 1 | its message, which the network did not deliver");
    }
}

#[test]
fn a_flow_whose_acknowledgement_is_merely_late_does_not_blame_the_network() {
    let chain = matrix("0->1 start 0 size 1 send_done_trigger 1;0->2 trigger 1 size 1;trigger id 1 oneshot");
    let impatient = chain.with("transport = { retransmit_after = '10ns', max_retries = 0 }");
    assert!(waits(&impatient)[0].contains("max_retries"));
}
