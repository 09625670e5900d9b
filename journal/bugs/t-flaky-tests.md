# T: tests that failed now and then

| test | what it assumed | what it demands now |
| --- | --- | --- |
| `cluster/sick_hosts.rs`, the firewalled leader | No checkpoint under `1h`. But a host that drops out is admitted again at one. | No blame for late copies before the first epoch that lacks a host. |
| three in `cluster/etcd.rs` | A notice anywhere in stderr is about the fault. A slow start prints the same one. | The notice comes after the fault, which follows a commit (`Site::await_notice`). |
| `kernel/processes.rs`, a host that is held back | No recovery, though a stop of 0.7 s causes one. | That memory was filled, and no further, in whichever epoch. A paused worker must still cause no recovery. |
| `queue-lock/tests/tutorial.rs` | No other run is on its ports. | All of stderr but the notice that another run answers there. |
| `cluster/one_machine.rs`, one recovery | No worker is starved for a second. | The same count, with starved workers left alone. |

Each test of real processes now has a deadline (`crates/warpsim/tests/deadline`), and so has each step of `scripts/test`. Under `CI`, a cluster
test that lacks root fails.

**Checked independently.** Each demands what it did wherever its old assumption holds. They passed with a follower paused for 2 s,
etcd's first member paused for 8 s, a host stopped for 0.9 s, and four tutorials on the same ports.

**Two more.** The tests of `disks::check_copies` counted exact copies though a host had fallen silent, and the others had rightly made up for it. A pause of 4 s failed both.
They now demand at least three copies if an epoch has lacked a host that was not relieved, and what they did otherwise.
**Checked independently.** The exact counts were demanded in all of 24 runs. The other branch keeps the three copies, and has no upper bound.

**Counts that were suspected by reading.** Four kernel tests demand that a count which depends on the scheduler is above zero, and are unchanged. The command of each was run eight times or more at a load of over 150, half of them on two cores.
The least counts were 1,194 stolen tasks and one block cut afresh (`stealing.rs`), 65 stalls (`storms.rs`) and 5 suspensions (`suspension.rs`). That is no proof.

**Checked independently.** The block's margin is wide, and its test stays. One is the whole count, since the hot group is split once, so the margin is in how soon that is. The test sends 4,000 messages from each endpoint.
With 100 or 400 the group was split in all of 120 runs on two cores, at a load of over 600, and with 40 in 108 of 120 runs on one to four. By reading, the scheduler can put the split off only a little: a review falls due
by counts of events, two hot groups never make four workers' rounds even, and measured times only move cost from one block to another.

**The tutorial again.** At a load of about 220, its run on three hosts once also said that it was going on with two. The logs were lost with the folder, and 589 more runs at that load did not do it.
A host that falls behind rightly causes that notice. The test now passes over that one notice if a host's log has an epoch that lacks a host, and demands what it did otherwise.

**Checked independently.** The old test was wrong, but the cause was hardly a late start: a host that is held up for 5 s, at its birth or at its ports, adds a line "waiting for", and the failure had none.
A leader that is paused for 1 s in the first epoch gives just the failure's output, since hosts are suspected after 0.5 s and its successor names no cause. Whether load alone kept it silent can't be told without the logs.
The new test demands the same status, report and result, and still fails on that notice if every epoch had all three hosts. [Holders of ports](s3-strangers-hold-ports.md) can make a host late, but with that other line.

The same pause of either other host still failed the test, by the true line "recovering, because of host 1: it does not answer". That is now passed over too, if a host's log has a second epoch.

**Checked independently.** Six undisturbed runs had one epoch in each log, so nothing more is passed over there. A pause of 1 s of host 1 or 2 gives only the two excused lines, and killing either gives lines that still fail the test.
It is looser in one way: any recovery makes a second epoch, so the test can't tell a host that was silent from one that was wrongly suspected.

**Large tables.** At a load of over 400, `large_tables_go_to_three_hosts_and_the_rest_name_them_and_publish_nothing` found the files on a fourth host. Host 0 was leading, stalled at the run's end, gave up its work, and yet finished publishing.
The others published too, with host 3 in its place. The test allows for a relieved host, but looked for one only in host 0's `run.json`. It now reads those of the first three.
**Checked independently**, by reading the logs. The run was right, and the test is as strict as it was. It can still fail if one of the first three hosts misses the last epoch and is not relieved.

**A pause that came too late.** `the_others_keep_to_their_memory_while_one_worker_is_paused` once found its worker gone when it came to continue it. The run takes 0.4 s, so by all appearances it had ended as the signal came.
It is now on a leash until the worker is paused. Its workload, its pause and its limits are the same.
It [failed once more](../version-29.md), which is still not explained. One guess was that the others can finish a run without a worker that was paused while idle. In 40 runs on three busy cores, about a third of them paused while all were waiting at the leash, none finished.

## Searches in the suite `folders`

Four of them passed the deadline of 240 s beside other suites. Such a search is 23 runs, one after another, and 5 s of user time. With a compiler on the same four cores it took 20 to 30 s.
The deadline is there to catch a hang, so it now holds for each load that a search prints, up to twenty of them. The whole search has the 240 s in processor time, which a busy machine does not use up. Other commands have it as before.

## A move to one host

`a_run_with_thin_rounds_moves_to_one_host_by_itself_…` failed once in the whole suite: after the line that told of the move, the next epoch still had workers on several hosts. Its log was not kept, and 73 runs of it alone passed.
The simulation has since shown that [a move was forgotten](announced-move-is-forgotten.md) if its epoch ended in another way first. That is mended, and the test is unchanged.

## One tick for a flood

`connections_that_are_turned_away_take_no_time_from_a_hosts_own_threads` allowed its thread one tick of processor time, and met three at a load of 500. Starting the gate's thread counts towards that.
It now allows 100 context switches for the 10,000 connections, and a third of the stranger's own ticks in case the thread spins.
**Checked independently.** It caught all of five planted bugs in every run, and the old form missed one of them now and then. It passes 30 ms that are spent once, at the start, which the old form did not.
