//! Runs under the limits that a shell or a batch system sets.

use crate::program::Program;

const ADDRESS_SPACE: &str = "-v 8000000";

#[test]
fn a_run_loads_a_large_checkpoint_within_a_limit_on_address_space() {
    let phold = Program::phold("lps=100000 start_events=80 end=1us");
    let stopped = phold.run_with_limit(ADDRESS_SPACE, "--workers 1 --until 10ns");
    assert_eq!(stopped.status, Some(0), "{}", stopped.stderr);
    let resumed = phold.run_with_limit_after(stopped, ADDRESS_SPACE, "--workers 1 --until 20ns");
    assert!(resumed.status == Some(0) && !resumed.stderr.contains("out of memory"), "{}", resumed.stderr);
    assert!(resumed.lines.iter().any(|line| line["type"] == "resumed"), "{:?}", resumed.lines);
}

#[test]
fn the_check_has_room_for_its_tables_within_a_limit_on_address_space() {
    let network = Program::warpsim("../../scenarios/corvane-1k.toml".as_ref());
    let flags =
        "--set traffic=[{kind='uniform',messages=20,size='64B',load=0.1}] --set output.records=['events']";
    assert_eq!(
        network.run_with_limit(ADDRESS_SPACE, &format!("{flags} --check-handlers")).result(),
        network.run(&format!("{flags} --sequential")).result()
    );
}
