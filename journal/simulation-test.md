# The seeded simulation test

Time Warp's bugs hide in interleavings that real processes reach rarely and never twice. The engine is a set of
state machines, so `crates/engine/tests/simulation` runs the shipped `Worker`, `Pool`, `Grid` and `Partition`
in one thread, where a seed decides everything.

```sh
cargo test -p warpsim-engine --test simulation -- --nocapture   # 30,000 seeds
WARPSIM_SEED=1234 cargo test ...                                # replay one
WARPSIM_SEEDS=1000000 cargo test ...                            # try more
```

A seed takes about 3.5 ms of CPU, and the default run about 4 s on a shared, noisy 32-core machine.

## Design

- **Many small runs, each lopsided.** Every feature (tokens, clients, greetings, bugs, cuts, stalls) is absent from
  many seeds and extreme in some, because a busy run hides a bug that needs a quiet one: any other pending event
  covers for a message that GVT forgot. One seed in fifty has hundreds of LPs, so that calendars retune, and one in
  fifty has events of up to 64 KiB, so that batches and frames fill.
- **A model that forgets nothing.** Each LP hashes every event into its state, and draws its choices from that hash.
  Clients set a deadline for each acknowledgement that a correct run always meets and speculation often misses, which
  gives suspensions that are sure to be woken.
- **A runtime that does the least that it may.** Frames keep their order only between one pair of hosts, and come in pieces. Workers and
  links stall at random, also in the middle of a block. A worker with nothing to claim sleeps, and only a full round is sure to wake it.
- **What is compared.** Each committed event and each LP's final state, row by row; the totals and digest; the
  diagnostic, which exactly one worker must give. A cut must have the totals of the sequential run at its time, and a
  planned cut must be taken exactly if the run gets that far. Runs are abandoned at cuts, and resumed from any earlier
  cut with other hosts and options, which checks the states and pending events in it.
- **Progress.** The run's GVT must move within 8 rounds, and within 50,000 turns of each actor unless safe events are being run. Moving past the reference's end does
  not count, so a run that keep-alives carry on for ever fails too.
- **Coverage is asserted.** What the kernel's counters can't show is noted by the handlers, in a side record that they never read.

| reached by | of 30,000 seeds |
| --- | --- |
| a rollback cascade | 9,416 |
| an event that runs again and repeats a send | 6,021 |
| a suspension woken by an anti-message / by a straggler | 2,040 / 5,739 |
| a server that rolls back and replays an acknowledgement | 2,881 |
| a real bug / as a panic / two in the same picosecond | 7,587 / 1,523 / 938 |
| a bug after the last real event | 686 |
| a maintenance event after the end that would have sent a real one | 2,174 |
| no real events at all | 2,577 |
| the memory limit | 9,582 |
| an event relayed by a third host | 3,511 |
| a planned cut / a requested cut / a resume | 14,022 / 8,545 / 8,955 |
| a partition by measured load | 5,164 |

## What it found

**A cut in a run that never began** (20 of the first 2,000 seeds). With no real events and `until` at zero, the workers took
a cut where the reference ends. A cut needs `last_real >= barrier`, and `Key::ZERO` stood both for "no real event" and for
the barrier at time zero. `Course` now tells them apart.

**A gap in the runtime's contract** (20 of 10,000 seeds). These looked like deadlocks in the kernel, and were livelocks in
the test's first runtime, which handed a port its round only once it found the queue empty. While GVT stands still, other workers
can roll each other back without end, and a slow reader never saw an empty queue: one had 57,550 batches waiting. Only
what was queued when the round closed needs to come before it. The rule now says so, and the test's runtime hands over that
queue and the round in one step. The limits on progress are as they were.

**A slow host, taken for a deadlock** (1 of 300,000 seeds: 299,704). A host with no lookahead between its workers, and a lot towards
other hosts, held over 3,000 rounds of its own, about one for each event, within one round of the run. It was moving all the while,
but the test watched only the run's GVT. A new record of a host's GVT now counts against the limit on turns too; the numbers are
unchanged. The seed does show a cost: the other hosts wait for as long as one has safe work. Seeds 0 to 399,999 now pass.

## Planted bugs

Each was planted alone, and seeds 0 to 9,999 were run, with the kernel's own assertions on.

| planted bug | first seed | caught by | mostly as |
| --- | --- | --- | --- |
| one anti-message in 64 is lost | 9 | 5.7% | wrong cut or rows |
| GVT forgets an event in flight | 0 | 45% | arrival below the horizon |
| GVT forgets an anti-message in flight | 31 | 2.6% | arrival below the horizon |
| the gateway forgets exports | 6 | 13% | arrival below the horizon |
| an anti-message does not count as an export | 31 | 0.84% | arrival below the horizon |
| the gateway does not vouch for what just came in | 6 | 4.1% | arrival below the horizon |
| the gateway reports the round that brought the run's report | 0 | 78% | no progress |
| the horizon is one picosecond too far | 0 | 60% | arrival below the horizon |
| a maintenance event may send a real one after the end | 77 | 3.5% | wrong rows |
| a maintenance event past the last real one counts as safe | 1 | 36% | wrong rows |
| the run ends on this round's GVT, not the previous | 7 | 18% | wrong rows |
| a cut is released a round early | 61 | 3.6% | wrong cut |
| a requested cut is placed inside the lookahead | 103 | 0.27% | wrong cut |
| the run halts before the floor passes the trigger | 1 | 14% | a sound run halts |
| the run halts at a bug after its end | 93 | 0.89% | a sound run halts |
| GVT ignores triggers | 731 | 0.03% | an end with events uncommitted |
| a stale state is not refreshed when its history is freed | 0 | 51% | wrong rows |
| trimming does not move the trigger's index | 1 | 6.8% | index out of bounds |
| trimming drops one snapshot too many | 0 | 38% | overflow |
| a suspended event keeps its sends | 19 | 2.3% | an anti-message finds no event |
| fossils are collected past a pending event | 1,948 | 0.16% | a committed event is rolled back |
| load is shed below the floor last reported | 0 | 4.1% | arrival below the horizon |
| a resumed worker forgets its last real event | 9 | 9.6% | wrong rows |
| a shared shard's ledger is loaded twice | 6 | 7.1% | wrong cut |
| an open batch overtakes a full one | 673 | 0.32% | an anti-message finds no event |
| a full frame is lost | 673 | 0.15% | an anti-message finds no event |
| a calendar loses its outliers when it retunes | 604 | 0.89% | an anti-message finds no event |
| blocks are cut at seams that are too short | 15 | 8.6% | a sound run halts |
| the memory limit stops safe events too | 5 | 7.3% | no progress |
| an idle worker does not report (200 seeds) | 0 | 87% | deadlock |
| the gateway waits for a host that stands still (200 seeds) | 0 | 66% | deadlock |
| undoing a deferred event marks the state stale | | none | |

The last is no bug after all: a state is never refreshed while its LP is suspended, and waking makes it stale anyway.

At first only 2 seeds caught the lost frame, so large events were made larger and more common. "GVT ignores triggers" stays
rare; to leave it some margin, the default went from 10,000 seeds to 30,000.

## After the speed work

The kernel was read afresh where streaks, sorted days, the paged history, lazy cancellation and the wire's two forms meet. Nothing
was found that gives a sound model a wrong answer or a hang. But there were two gaps.

**The test's model packed no events, and no partition went by load,** though the main job does both. Now some events are packed and
some are not, so that batches mix them, and half of the resumed epochs are divided by a made-up load.

**The check mode passed models that a parallel run would get wrong.** It tried `unpack` on just what `pack` gave, while the wire rounds
the length up and leaves the next entry's bytes in the unused fields. It never tried an event through serde, as checkpoints and unpacked
events go, nor a state through the snapshots' encoding. It now does all three; `tests/check_mode.rs` has the first two.

To see that the new paths are reached, these were planted one at a time, and seeds 0 to 1,999 were run.

| planted bug | first seed | caught by |
| --- | --- | --- |
| a streak runs on through the picosecond of an event that it sent | 6 | 5.4% |
| the radix sort leaves ties / skips its lowest digit | 6 / 6 | 5.7% / 6.6% |
| GVT overlooks events that wait to be filed | 215 | 0.8% |
| a page is freed while a later one needs its snapshot | 27 | 0.2% |
| a safe event overlooks its LP's sends in doubt | 0 | 21% |
| sends stay in doubt through a requested cut | 9 | 4.1% |
| a send with another payload counts as repeated | 0 | 13% |
| what a cancelled event sent stays in doubt | 1 | 22% |
| a packed event of even length loses its last field | 0 | 44% |
| the press drops a word of a long entry | 3 | 16% |

## With blocks that any worker may run

The sections above are of the engine in which each worker owned its LPs. When blocks moved into a shared pool, the test's hosts and network were
written anew, and its model, comparisons and limits were kept. The first 30,000 seeds passed at once. They reach these too:

| reached by | of 30,000 seeds |
| --- | --- |
| a stolen task / a worker that stalls with one in hand | 25,871 / 11,942 |
| a worker that works again after missing 32 rounds or more | 6,087 |
| a solo round / a full round straight after one | 27,632 / 25,912 |
| a host that stands still until a frame comes | 25,207 |
| a link left with a part of a frame | 15,293 |

These were planted one at a time, and seeds 0 to 1,999 were run.

| planted bug | first seed | caught by |
| --- | --- | --- |
| the old output of a worker that missed the round is read again | 0 | 80% |
| a worker that comes back to steal wipes the mail that it has sent in the round | 0 | 76% |
| a late worker claims tasks of a later round | 0 | 99.9% |
| tasks are stolen in a full round | 5 | 14% |
| a full round does not wait for workers that have no tasks | 5 | 6.2% |
| a cut is taken in an ordinary round | 0 | 45% |
| a worker is not told of the last real event that others have seen | 0 | 40% |
| a block with a history is passed over as idle | 19 | 8.3% |
| an idle block does not report | 3 | 29% |
| an anti-message overtakes the events in its mailbox | 0 | 25% |
| mail from another host does not hold GVT back | 11 | 2.4% |
| what earlier rounds sent to other hosts is forgotten | 0 | 16% |
| a host stands still with a report due | 0 | 76% |
| a part of a frame is dropped at the end of the link's turn | 0 | 51% |
| a worker's ledger is saved beside the wrong LP | 5 | 27% |
| a host stands still with mail unread | | none |

The last only delays that mail until the report that follows it comes. Stealing in a full round was missed at first. It does harm only in the round that
loads a checkpoint, and no simulated worker was willing to steal from its very first step, as real ones on shared cores are. Now half of the setups are.

The steps of this test are too coarse for the scheduler's atomics, which have a `loom` test. That fails for each of six planted bugs: either end of
opening a round made relaxed, the count of finished tasks made only acquiring or only releasing, that count reset after the round opens, and one
output for each worker in place of two.

## Passive events

Half of the models now earn and spend credit, which comes by passive events. A purchase pays from what is known to be there, and otherwise catches up,
and may then wait. Only safe events defer anything, so these models more often get a small window or none. A second test runs 1,000 of the models
through the check mode, which holds them to the rules on deferring.

| reached by | of 30,000 seeds |
| --- | --- |
| a credit that the engine absorbs / that a handler catches up on | 3,380 / 1,129 |
| a deferred credit that must run after all, because its LP has begun to wait | 532 |
| a handler that fails while earlier credits for its LP are deferred | 29 |

**It found a bug at once** (87 of 30,000 seeds). Unbounded optimism promotes all passive events, which moves their ring to the end of time. With
buckets of one picosecond, the test of whether an event lies in the ring then wrapped round, and the event was filed where nothing looked for it.

These were planted one at a time, and seeds 0 to 9,999 were run.

| planted bug | first seed | caught by |
| --- | --- | --- |
| catching up takes later events of the same picosecond too | 9 | 2.1% |
| credits stay deferred although their LP has begun to wait | 9 | 1.5% |
| a streak runs on past a credit that it has promoted | 9 | 0.52% |
| a promoted credit is counted twice | 9 | 1.4% |
| a failed LP's later credits are absorbed | 1,539 | 0.16% |
| credits are deferred for an LP that has speculated | 425 | 0.47% |
| a block's floor ignores its passive events | 17 | 2.2% |
| GVT ignores passive events in the mail | 37 | 6.7% |
| a cut leaves out passive events | 5 | 4.2% |
| a passive event for another block does not count as a real one | 126 | 1.0% |
| passive events stay in their buckets when those change length | 37 | 1.9% |
| passive events are read before the anti-messages that free their keys | 2,035 | 0.02% |

The last was a real bug, found on the network model before this test had passive events. It is the rarest here.

**The check mode** keeps a second copy of each LP, from which it holds back every event that may be deferred, up to 64 at a time. All other events run on both
copies, and must do the same once the rest is absorbed in reverse order. `tests/check_deferral.rs` breaks each rule in turn. The network model passed unchanged.

## What it does not reach

More than 22 hosts, and a model that lies about its lookahead in a parallel run. Infinite lookahead and times near 2⁶⁴ are left to
`tests/extremes.rs`, and damaged shards to the [fuzzers](fuzzing.md). Memory is limited but not measured. Shared memory, sockets and disks belong to the
runtime's own tests.

## Checked independently

**The round and its queue in one step: sound.** The old runtime asked for more than GVT needs, and the shipped one does not do it.
`Port::receive` polls the board, and then drains what the ring held at that moment, which is the test's step exactly. Batches that
come later can still be held back, by the couriers. No comparison or limit changed.

**A host's own GVT as progress: right, but looser than need be.** Seed 299,704 was moving, so "deadlock" was a false verdict. But the
gateway may hold the run's round up only for safe work, and the change excused speculation too. A host's record now counts only below
the run's GVT plus the lookahead between hosts. That seed still passes.

**What `memory_stalls` counts: fair.** It counted rounds that *began* at the limit, and while a worker is paused no round begins. It now
counts those in which the limit stopped speculation, and no behaviour changed. It is weak evidence, though: the same run stalls 367 times
with no pause at all. The proof is the resident size, and that can fail: 55 MiB with `--memory 32MiB`, and 368 MiB with `--memory 4GiB`.
The test now also demands that no worker was replaced, and that the peak is at least 16 MiB, so that a missing figure can't pass.
