//! The board, with machines that exist only in it.

use std::collections::HashSet;
use std::sync::mpsc;
use std::time::Duration;

use warpsim_model::{Bytes, Time};
use warpsim_runtime::Job;

use super::board::Board;
use super::member::{Link, Member, Site};
use super::task::Work;
use crate::child::{ChildProgress, Setback};
use crate::point::Demand;
use crate::remote::protocol::{Assignment, Hello, Keeper, RunName, Ticket};
use crate::remote::wire::{Way, Wire};
use crate::scheduler::{Resources, Scheduler};

const DEMAND: Demand = Demand { is_estimate: false, useful_workers: 1, footprint: Bytes(1 << 20) };

fn run() -> RunName {
    RunName::of("a-0123456789ab".as_ref()).unwrap()
}

/// A machine calls, with so many MiB, and perhaps with a copy of the run.
fn call(board: &mut Board, host: usize, mebibytes: u64, copy: Option<u64>) {
    board.members.resize_with(board.members.len().max(host + 1), Member::default);
    let resources = Resources { cores: 1, memory: Bytes(mebibytes << 20) };
    let link = Link {
        wire: Wire::new(Way::Login(mpsc::channel().0)),
        scheduler: Scheduler { all: resources, workers_per_run: None, tasks: 1 },
        since: board.now,
        runs: Default::default(),
        folders: Default::default(),
        foreign: Vec::new(),
        shelf: Some(Keeper::Machine(host, String::new(), 0)),
        machine: Site::Own(host),
        is_leaving: false,
        awaits_disk: true,
    };
    let (id, name, port, folders, under_way, computing, owed, is_leaving) = Default::default();
    let copies = Vec::from_iter(copy.map(|time| (run(), Time(time))));
    board.greet(
        host,
        link,
        Hello { id, name, resources, port, folders, under_way, computing, owed, copies, is_leaving },
        &HashSet::new(),
    );
}

fn with_machines(count: usize) -> Board {
    let mut board = Board::default();
    (0..count).for_each(|host| call(&mut board, host, 1024, None));
    board
}

fn deal(board: &mut Board) -> Option<usize> {
    let (host, _) = board.book(&run(), 0, DEMAND, 1)?;
    let (job, files, large_files, flags, folder) = Default::default();
    board.start(
        &run(),
        Work { assignment: Assignment { job, files, large_files, flags }, folder, job: Job::default() },
    );
    Some(host)
}

fn pass(board: &mut Board, seconds: u32) {
    (0..10 * seconds).for_each(|_| board.tick(Duration::from_millis(100)));
}

fn ticket(board: &Board) -> Ticket {
    Ticket { run: run(), number: board.tasks[&run()].attempts[0].number }
}

fn reach(board: &mut Board, time: u64) {
    let (mut progress, ticket) = (ChildProgress::default(), ticket(board));
    progress.time = Time(time);
    board.note_progress(board.tasks[&run()].attempts[0].host, &ticket, progress);
    pass(board, 1);
}

#[test]
fn a_run_whose_files_are_on_their_way_is_raced_even_by_a_machine_that_has_had_it() {
    let mut board = with_machines(2);
    assert_eq!(deal(&mut board), Some(0));
    board.members[1].link.as_mut().unwrap().folders.insert(run());
    board.tasks.get_mut(&run()).unwrap().attempts[0].is_arriving = true;
    pass(&mut board, 16);
    assert_eq!(board.challenge(), [(0, 1)]);
}

#[test]
fn a_challenger_that_never_makes_a_step_is_ended() {
    let mut board = with_machines(2);
    deal(&mut board);
    reach(&mut board, 1);
    pass(&mut board, 16);
    assert_eq!(board.challenge().len(), 1);
    pass(&mut board, 70);
    assert_eq!(board.tasks[&run()].attempts.len(), 1);
}

#[test]
fn a_run_goes_beyond_a_machines_memory_only_if_no_other_has_enough() {
    let mut board = Board::default();
    call(&mut board, 0, 1, None);
    assert_eq!(board.place(&run(), (DEMAND, 1), |_, _| true).map(|it| it.0), Some(0));
    call(&mut board, 1, 1024, None);
    assert_eq!(board.place(&run(), (DEMAND, 1), |host, _| host == 0), None);
}

/// Returns whether the run fails, if these machines die whenever they are dealt it, and come back.
fn fails_where(is_fatal: impl Fn(usize) -> bool) -> bool {
    let mut board = with_machines(3);
    for _ in 0..20 {
        pass(&mut board, 1);
        let host = deal(&mut board).unwrap();
        if !is_fatal(host) {
            return false;
        }
        call(&mut board, host, 1024, None);
        board.tasks.clear();
        if let Setback::Failed(_) = board.judge_loss(&run()) {
            return true;
        }
    }
    panic!("it is dealt for ever")
}

#[test]
fn a_run_fails_if_it_kills_every_machine_but_not_because_one_machine_keeps_dying() {
    assert!(fails_where(|_| true) && !fails_where(|host| host == 0));
}

#[test]
fn a_run_waits_a_while_for_the_machine_that_has_its_only_copy() {
    let mut board = with_machines(1);
    call(&mut board, 1, 1024, Some(9));
    board.lose(1, "is lost");
    assert!(board.awaits_a_host(&run()));
    pass(&mut board, 61);
    assert!(!board.awaits_a_host(&run()));
}

#[test]
fn a_run_starts_again_from_a_later_copy_that_turns_up_and_one_that_it_cannot_fetch_is_called_in() {
    let mut board = with_machines(1);
    deal(&mut board);
    reach(&mut board, 1);
    let first = ticket(&board);
    call(&mut board, 1, 1024, Some(9));
    pass(&mut board, 1);
    let second = ticket(&board);
    reach(&mut board, 1);
    assert!(first != second && ticket(&board) == second && board.called_in[&run()] == 1);
    board.note_copied(1, &Ticket { run: run(), number: Ticket::OF_A_KEEPER }, (Time(9), 1), &[Keeper::Study]);
    pass(&mut board, 1);
    let third = ticket(&board);
    reach(&mut board, 9);
    assert!(second != third && ticket(&board) == third && board.called_in.is_empty());
}
