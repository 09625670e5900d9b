# What the fault campaigns found

The black-box harness (`scripts/faults`) was written from the documents alone. These are the bugs that it found, and why the tests
written with the code had missed them. None gave a wrong `result.json`.

They are in the order in which they were found, and the protocol was [rebuilt](one-authority.md) along the way, so the early ones speak of rules that have gone.
[The recovery protocol](../docs/recovery.md) explains epochs, view changes and commits. A *cold* start is one in which all hosts have just started, as after a power cut.

## A commit was announced with two copies

A run of three hosts that lost one kept announcing. The protocol asked for a quorum, and copied to "three members, or all": it read
"where there are fewer" as fewer *left*, and the simulation test had the same reading built in. Now `Plan::may_announce` counts against
the run's machines, and the simulation checks that in every seed. Work and checkpoints go on, so no progress is lost. The price: a run
of three is silent while one is away, and two real-process tests that awaited commits from two of three now use three of four.

A checkpoint at `--until` is not even recorded with too few copies, since the next view change would take it for the commit asked for.

Tests: `two_hosts_of_three_keep_their_work_but_announce_it_only_when_the_third_is_back`,
`the_time_to_stop_at_is_committed_only_once_it_can_have_three_copies`.

## Two empty disks took commits back

Two hosts of three came back empty while the third was out of reach, took themselves for a new run, and announced from zero. The rule above
cures it for three hosts. Three empty hosts of five still can't be told from a first start; docs/cluster.md lists that limit.

## The run's folder in a store was never synced into the store

Only a host's own folder synced its ancestors, in code of its own. Now every store and every DIR is made by `make_folder`, which syncs
the whole path, even the parts that were there: another host may have just made them.

Test: `every_new_folder_is_synced_into_its_parent`.

## `result.json` without tables

The news of the end carried the small files, and each host wrote them, while the tables were pushed only to members of the last epoch.
The tests asked for tables in one folder at least. The options:

- Tables to everyone: the main job's are tens of MB and a host sends under 100 MB/s, so by estimate 100 copies outlast the run.
- Tables inside the news: it is repeated at every heartbeat, and it does nothing for large runs.
- Chosen: a host that is due the files fetches them before it ends, and its *informant*, the host that told it of the end, stays up for that. Any other host writes no
  result, names those that have it, and keeps a note so that it does not start work again. Hosts under a launcher keep no note: if all
  keepers are lost, the launcher still needs the files.

Tests: `tests/cluster/endings.rs`, `a_host_that_has_the_files_stays_up_while_a_latecomer_fetches_them`; and every real-process test now
wants the tables in every folder.

## A restarted minority never went on

Only hosts that had been in a quorum since they started could go on without one. So a host that restarted after the others had finished,
or had been destroyed, waited five minutes and gave up, with a checkpoint on its disk. The simulation hid it by restarting all hosts at the
end, as a launcher does. Now such hosts go on after 30 s, without announcing; those with empty disks give up after 120 s.

The first idea had a flaw: after a power cut, a host that came back early and went on alone would have kept the majority that followed
from counting as "all just started", and so from announcing. Plans now say whether they are *cold*.

Tests: `a_host_that_restarts_after_the_others_have_finished_finishes_alone`,
`a_host_that_went_on_alone_after_a_power_cut_does_not_silence_the_majority_that_follows`.

## `wall_s` was one host's uptime

Seen on real machines: 15 s for a run of 165 s, published by a host that had restarted. Each message now carries the greatest age that its
sender knows of. Spans, not dates, so a wrong clock does no harm.

Test: `the_age_of_a_run_outlives_every_host_that_began_it`.

## One empty disk of five took commits back

Holding commits back for three copies cured [the case of two empty disks](#two-empty-disks-took-commits-back) only for three hosts. With five, two could be away while three committed; after a power cut,
those two and a third with an empty disk were a majority that knew nothing, and announced lower commits. One lost disk was enough, which
breaks promise 5. Hosts that have all just started now need a larger quorum, such that three of them are in any majority, so it takes three
lost disks, as it does to lose a checkpoint. The price is that a run of up to five hosts prints no `commit` line until all have been seen once.
The simulation test used to excuse a lower commit after any lost disk, and now only after three.

## The changed tests, checked independently

| change | verdict |
| --- | --- |
| A host's GVT is progress only during safe work | Stricter: it only takes an excuse away, and the limits are the same. |
| The paused worker's test sets `--pause-limit 1h` | Right, and stricter. Without it the worker is replaced after 1 s, and no pause is measured. Replacement has its own test. |
| Simulated workers wait for *synced*, not *intact* | Right: `parcels::save` waits for the writes and never reads back. Loading still needs an intact copy. The old form was never committed, so only the new one was read. |
| Two real-process tests, from 2 of 3 hosts to 3 of 4 | Right: they awaited commits with two copies, where three are promised. The fault and the checks are the same. |
| Two cold starts, from 3 of 4 hosts to 6 of 7 and 5 of 6 | Needed, but a retreat: three hosts of four used to announce, and no longer do. They can't tell whether their disks were lost, so it is the price of the rule. Both tests sit at the new threshold, and the first still fails if plans forget that they are cold. |
| `malformed.rs` on the new layout | As strict: each case spoils the same field, and wants the same error. |

Without the larger quorum, `nor_does_a_wiped_host…` fails: it resumes from 103 ps after 240 ps was announced. But it passes with a quorum
that is one too small, so a test with two lost disks now pins the number. Two more tests cover what had none: the start of three hosts of four,
and entries that are cut short or have impossible widths.

The rule's arithmetic holds from four hosts up. These gaps remain:

- **With three hosts, two lost disks can be enough.** A commit is announced once two have recorded it. If the third dies before it has, and those two
  lose their disks, all three restart below the commit. The simulation did so at 5 of 200 moments of the crash. Waiting for three records would close it.
- **It counts hosts, not machines** (by reading). One machine that runs three hosts is three disks.
- **Hosts that are no quorum may print `resumed` below an announced commit** (by reading), and the simulation excuses that. They print no `commit` line.
- **A run of up to five hosts that starts without one of them announces nothing** until it comes, and can't commit an `--until`.

## A commit of three hosts had two records

Found by the independent review above. A commit's checkpoint files were on three disks, but its record needed only a majority, which of three hosts
is two. If the third died before recording and the other two lost their disks, the run resumed below the commit. The seeded test missed it
because it loses fewer than half of the disks. Records now need three disks too; `a_commit_of_three_hosts_outlives_any_two_of_their_disks`
failed before the change, and passes after it.

## `resumed` from hosts that had not caught up

Runs aimed at the cold-start quorum showed hosts that rightly announced no commit, but printed `resumed` with the old checkpoint that they
had. That is an answer from a machine that has not caught up. Hosts that have all just started and are no quorum now say where they work from on
standard error only. The simulation test, which excused every `resumed` without a quorum, no longer excuses these.

## `resumed` from a minority that never stopped

That cure went by whether a plan was cold, which was the wrong question. In seed 452 a restarted host joined one that had been cut off, and both
printed `resumed` far below the majority's commit. The question is whether a commit can have been announced without any member's knowing, and
plans now answer it (`is_informed`). The options:

- Only a quorum prints the line. Simplest, but the survivor of two hosts would lose a line that is true.
- Chosen: a quorum, or so many hosts that have caught up that every majority has one of them, which adds exactly half. The others print neither
  `resumed` nor `recomputing`. They do print `started`, which names processes and claims no time.

Reading the code showed a second way: a commit did not wait for members to get the list of its processes, so one whose message was lost could print `resumed` after
the epoch's first commit, and likewise after a recomputation. The leader now proposes no commit until every member has printed the line that is due.

The simulation now holds every `resumed` line to all commits announced before its view change, and to all announced so far in its epoch or an earlier one.
It fails without the fix (seeds 108, 430, 629 and more), and passes seeds 0 to 199,999 with it. What no protocol can exclude is a host that is paused
between deciding on a line and writing it, while the others go on without it; docs/cluster.md lists that.

Test: `a_minority_that_a_restarted_host_joins_does_not_claim_to_resume`.

## A run that moved for ever

Found by reading. A move waits for its checkpoint only so long, and then goes back to the last one. Each eviction doubles the loss that the next one takes,
but four times at most. So if checkpoints took longer than that wait, and slowness followed the work from host to host, every epoch was given up whole: in the
simulation, a run of 20 s had moved 13 times after 400 s and gained nothing. Now, after a run's third move, an epoch is left only once it has settled a checkpoint.

Test: `slowness_that_follows_the_work_around_does_not_keep_a_run_with_slow_checkpoints_from_ending`.

## An evicted leader that wrote `run.json`

Found by reading. At `--until`, every host whose last epoch was one that it led wrote `run.json`. A leader that had been evicted, and left out since, so wrote
the account of its old epoch, with no events, and in a shared folder could overwrite the true one. Now only the leader of the epoch that cut the commit writes it.

Test: `a_relieved_leader_leaves_the_account_of_until_to_its_heir`.

## A silent host, evicted on a machine where all were starved

Found by reading. Nobody is to be evicted while many hosts are starved, but the rule for a host that falls silent twice did not look at the others. Now it does.
The other rule was tried on the cluster tests' scenario, with four and five hosts: no move in 24 runs on 32 cores at a load average near 100, in 6 that shared two
cores four at a time, or in 6 beside four busy programs on four cores. It stays possible, and right, when a scheduler starves one host for 0.6 s and no other at all.

Test: `nobody_is_relieved_for_falling_silent_when_all_are_slow`.

## A partition test that raced a lone host

`a_leader_that_is_deaf_and_a_follower_that_is_mute_are_left_out` failed once, at `4babe45`, with a load average of 350 on 32 cores. A new etcd was so
slow to form that the cut-off host waited out its ten seconds, finished the small scenario alone, published and left, before the test healed the
network. The epoch of five hosts that the test awaits never came. No commit went back. The test assumes that the majority commits before a minority can
finish, which nothing promises. So the test was wrong, and the system did what docs/cluster.md says.

Every test in `tests/cluster` that injects a fault had a race of this kind: only delayed messages kept the run from ending before the faults were
over, and a host with one worker sends none. The options:

- Accept either outcome, or lengthen the scenario: the first is less strict, and the second only moves the race.
- A flag that keeps a minority waiting: it takes the lone host out of the test, and the majority can still outrun a slow test.
- Stop all workers at a time that the test raises: a host is taken back only at a checkpoint, and the test can't know when one is due.
- Chosen: `--leash FILE`. Past the time in the file, the leader's first worker holds up GVT, except while a checkpoint is being cut that a `commit`
  line or a newcomer waits for. Hosts that announce nothing stop there, and take one routine checkpoint an epoch past it. The rest go on by about
  1 us a commit, so the leash at 300 us of 850 leaves some 500 commits, each of which waits for etcd. `Site::finish` removes the file.

No test's faults, assertions, scenario, seed or deadline changed, and up to 300 us a quorum runs as it did. The one test with no fault and no `finish`,
on large tables, runs without the leash. A new test, `a_leader_that_has_gone_on_alone_claims_nothing_and_is_taken_back`, waits for the lone host on purpose.

With a sleep of 45 s put in before healing, the three tests that heal fail without the leash, as above ("the run ended before the started line"), and pass
with it. All 47 tests also pass with the leash at zero. The margin is large and not endless: a test that stalled for 500 commits, 100 s at least, would still be outrun.

This was checked independently, by reading the change and by planting bugs with and without the leash. A run without `--leash` is unaffected. But the tests
were not quite as strict as before:

| planted bug | without the leash | on the leash, at `0464b28` | now |
| --- | --- | --- | --- |
| Hosts that are no quorum announce their checkpoints. | 3 of 4 tests fail | 2 fail; the new test of the lone host passes | that one fails too |
| A host drops requests for checkpoints for 30 s after a recovery. | 2 of 2 fail | both pass, late | a new test fails |

The first got past the lone host because hosts that announce nothing took no routine checkpoints at all, even short of the leash. Now they take them until
one is past it. The second got past because a leashed run waits for a checkpoint however late, where a free one had to commit before its end.
`checkpoints_keep_up_with_the_work_after_a_recovery` takes the leash off as it kills a worker, on one machine, where there is no etcd or minority to race.

One thing is still lost. In a cluster of real processes, a commit or a host's return that is merely late, by less than the tests' deadline of 240 s, passes.
That bound was the race itself. The protocol's share of it is held to seconds of simulated time: the same 30 s, planted there, fail 11 of the simulation's 22 tests.

## Damaged records let commits go back

Found by seeds 246 and 3018, on one machine, where every commit record on the only disk had a flipped bit. The run named them as damaged, began again from zero, and
announced commits below the last. An unreadable record had been treated as no record, although its name gives its time. That time is now a floor: nothing below it is
announced. The first fix replayed in silence; now it prints `recomputing` and `resumed`, as for a lost checkpoint. Seed 246 had passed in earlier campaigns, since the fault damages the last few records and there had always been more.
The regression test is `commits_do_not_go_back_when_every_record_of_them_is_damaged`.

Checked independently, that fix had three holes, since the protocol's simulation never damaged a record. It does now (`damaged_records.rs`), and each hole has a test there.

- A wiped host catches up by copying the last record, and a damaged one can't be copied. It then counted towards a quorum that resumed below the last commit
  (simulation seed 2439). A host now remembers the time for as long as it counts as caught up.
- With `--until` at or before the last intact record, the run printed that older commit; between the two, it failed with "too few hosts". It now replays
  to the damaged record and stops there, as it would at an intact one.
- The commit at the damaged record's time was announced twice. A plan now has one `recorded` time, and only later commits are news, as with a lost checkpoint.

The regression test also passed with the floor taken out: one worker was past the damaged records before its first checkpoint. It is now held back until it has one.

A second review found that a host, which refuses a plan older than its own records, looked only at those that it could read. That was never seen in a run.

## The commit at `--until` was announced with one record

Found by `scripts/faults commits 6 44`, once the harness counted the copies of records and aimed faults at the last checkpoint. A view change that found a record at or
past `--until` on any disk printed it and ended the run. The guess was that a record implies a finished commit; but a crash may have come between the first record and the
rest, or the run may since have been given more hosts or a store.

We could have counted the copies at the view change and repaired what was missing, which is a second way to commit. We took the short cut out instead: such a run loads the checkpoint, cuts
it again at once, and commits it like any other. That costs one checkpoint, and removed two special endings. The simulation had never mixed `--until` with faults; now it does, in every seed.

Tests: `no_faults_keep_a_run_from_stopping_at_a_durable_commit`, `a_run_that_is_already_past_its_until_copies_that_commit_to_three_disks_before_it_prints_it`.

Checked independently, the simulation let a run with `--until` fail for "too few hosts" even after all faults had passed. Without that allowance, seed 2770 failed: all six
hosts were up, but the one that the quorum needed had been told to sit out for longer than the rest would wait. Before it gives up, a leader now lets each such host try once more.
Once, so that a host that spoils every epoch can't keep the run from failing.

## A pre-empted run did lost work again

Found by seed 3044. A signal came while work was being moved, and the new epoch began a little behind the progress shown before it. The run then took three more
checkpoints to get back there before it stopped. The cause was the fix for stopping at a stale checkpoint, which waited for that progress whatever happened. A new
epoch now ends the wait. The regression test is `work_that_a_new_epoch_threw_away_is_not_done_again`.

## A survivor with no checkpoint gave up

Found by seed 3066. Of two hosts, one was destroyed, and the other restarted before it had a checkpoint. It waited 120 s for a majority and exited, as the documents
said it would, so the run could never end. A host that can't reach the others should not compute alone if it may merely be misconfigured, and a checkpoint was its only
evidence to the contrary. It now also leaves a mark on its disk when it first works with others. With an empty disk it still can't tell, and still gives up.

## A host that was due the files left without them

Found by seeds 383 and 423, which had passed in every earlier campaign. A latecomer heard of the end, and was cut off before its informant learnt that it was fetching. The
informant waited 1.2 s and left. The latecomer then did as a host of a large run does: it named those that had the files, and exited with 0 and no result.

An informant now waits about 10 s for a host that it has told. That alone would only make the failure rarer, so a host that is due the files and can't get them also goes on, as
if it had never heard. It ignores that informant from then on: one that has no files itself would tell it again, and each would keep the other up for ever.

Tests: `a_latecomer_that_cannot_fetch_the_files_lets_its_informant_go_and_finishes_alone`, `a_host_that_has_the_files_waits_for_a_latecomer_that_is_cut_off_for_a_moment`.

## The mark came after the `started` line

Found by `scripts/faults alone`. That mark was synced behind the work, so a power cut just after `started` left a host that had been seen to work and gave up all
the same. Syncing before the workers start would put a disk on the path of every run. Instead the workers start at once, and only the host's report of them waits, and
with it `started` and `progress`. A short run's ending waits too, for a few seconds at most, or it could overtake its `started` line. A mark that can be seen need not be
synced, so each process writes it once. The simulation can't show this, since the mark is made outside the protocol.

Test: `no_started_line_lists_a_host_before_its_slow_disk_says_that_it_has_joined`.

## A launcher outlasted its last host

Found by `scripts/faults alone 6`. Of two hosts one came up and was destroyed, and the other rightly gave up after 120 s. But a launcher stopped only when *most* hosts
were past helping, and one that has ever run may always come back, so it tried for ever. It now stops, with the host's reason, when one gives up and no other is up.
Counting hosts that are down as hopeless would also have ended runs that a survivor can finish. While every host that has not given up is down, it still waits for them.

Test: `a_launcher_gives_up_with_the_last_host_that_is_up_and_no_sooner`.

That left the other order: one host gives up while another is up, and that one is destroyed later. Stopping as soon as nobody is up would also end a run whose
remaining hosts are merely restarting. So the launcher now times each outage, during which no host has been up for 5 s and no commit comes. It stops after 30 s
of that if a host has given up, and after 15 minutes in any case, which also ends a crash loop and the loss of all machines. On real processes, with one host giving up at 120 s and
the other destroyed at 135 s, it exited with status 1 at 167 s.

Test: `a_launcher_gives_up_if_one_host_did_and_the_other_is_destroyed_later`.

## The check of a stranded survivor, checked independently

`c84e2dd` stopped demanding that a survivor finish alone if it has never worked. The old check was wrong: such a host can't tell its case from a first start, and
docs/cluster.md has it give up. The new one keeps the limits and still demands the verdict, but excused two things too many, and no longer does: a host that had printed
`progress` with events but no `started` line, and a launcher that said "most hosts can't be started" of a host that ran.

## A pre-empted run named a stale commit

Found by seed 3034, and in 7 of 96 repeats of it. Work was moved after the signal's checkpoint had been recorded and before it was announced. The new epoch resumed from it, and
the run stopped at once, naming the commit before. No work was lost. The cause was the fix for seed 3044, which forgot the run's progress at each `started`; it now takes the time of `resumed`.

Test: `a_checkpoint_that_was_resumed_from_but_never_announced_is_followed_by_one_that_is`.

## A host worked twice in one epoch

Found by the simulation, in one seed of a million in each of two tests of `--until`, and never on real processes. A host drops messages that were overtaken, by their numbers, and kept one number
for each sender. A late message from the sender's former life reset it, so a late view change got in, and the host stopped and began the same epoch again. The last cut went with its first attempt,
and the simulated run hung. Real links would have closed and ended the epoch. There is now a number for each incarnation.

Test: `so_is_an_overtaken_letter_even_after_one_from_its_senders_former_life`.

## A store's folder of records was never synced into the store

Found by seed 372, which had passed in every earlier campaign, and then in 8 of 8 aimed runs. The leader lost power between making `commits/` in the shared store and syncing its parent. The library
that writes files syncs only the folders that it makes, so the next leader never did, and announced commits whose records a power cut at the store could have taken. The hosts had theirs.
Opening a store now makes both of its folders, before the sync that it already did.

Test: `no_folder_is_left_for_a_writer_to_make_who_may_die_before_it_is_synced`.

## The tests changed since 47b31c8, checked independently

Every test that was removed, replaced or loosened was read beside its old form.

| change | verdict |
| --- | --- |
| A runaway handler is exit 1, in `verdicts.rs` and in the simulation | Required, since exit 3 depends on the scenario alone. It must still be named, and publish nothing. |
| An overstated lookahead in the check mode | Stricter: it must also equal the plain run's diagnostic. |
| A host with another scenario waits, and does not exit with 2 | Required, since a stranger must not end a run. It must still take no part. |
| The launcher's test, the queue's tests, the engine's tests and the fuzzers on new interfaces | As strict: the same cases, limits and assertions. The engine's simulation keeps its 8 rounds, 50,000 turns and 30,000 seeds. |
| A host may leave tables of over 8 MiB to others | As strict. The rule was documented before, and only the new load reaches it. |
| The paused worker's memory | Split in two, with every bound kept. It found a bug: see below. |
| The site's etcd; a file with no copy left; two etcd members destroyed, which are no longer most | As strict, or required by the new design. Losing most members has tests of its own. |
| `await_epoch` counts hosts that the run says it evicted | Required, so that a starved host fails no test. A host that is absent unannounced still fails it. |
| The survivor of two, and the halves, print no `resumed` | Required, but nothing checked any longer that they go on from the last commit. Their logs are now held to that. |
| A commit's record needs no majority | Required: with etcd, a minority may commit. But the check only counted, and now demands every host of the epoch. |
| A random run hangs only if it gets no further | Weaker: endless maintenance events would have passed for progress. Going past the sequential run's count is now a hang. |
| A random run may be `unfinished` for a late acknowledgement | Weaker: it took the program's word, which is the last case of a `match`. The job must now end when it is given 20 retries. |
| `accepted_load` is capped at 1 | By reading, the excess is real, and at most a packet a link. But the cap left its check with nothing to catch, so the figure must now agree with the time series, which has no cap. |
| Under moving pauses, the least speed went from 0.4 to 0.15, with slower disks | Weaker without need. The test now has both cases. |
| The recovery simulation | Stronger in its aimed faults and its etcd, but weaker in five ways. |

The simulation had lost one-way cuts and torn writes, the dense mix of faults, all tests with 100 hosts, some fifteen tests of earlier bugs, and the strict forms of its checks
of `commit` and `resumed` lines. It also let only one disk come back old. All are back (`storms.rs`, `regressions.rs`), but for a third lost disk, which nothing promises to outlive,
and ill-formed plans, which are left to the fuzzer. They found three bugs, none of which gave a wrong result:

- **`resumed` came after the epoch's first commit**, from a host whose heartbeat was late: [an old bug](#resumed-from-a-minority-that-never-stopped), back again. Eight random tests failed.
  A commit now waits until every member has printed the line.
- **`resumed` came after other hosts' commits** (seed 739), from hosts that were cut off while they computed a lost checkpoint again. They now ask etcd once more before they print it.
- **Two old disks took commits back.** Of five hosts two miss some commits, the power fails, and those two restart with two whose disks are old: `resumed` at 175 ps after a commit at 245.
  47b31c8 outlived that. The hosts can't tell it from a plain power cut after which one stays away, so no rule can have both, and the promise comes first. etcd now restarts only with all five members,
  or with as many hosts as 47b31c8 needed. The two tests of a machine that stays away went from five hosts to six. Two old disks can still hide a commit that half of the hosts or fewer made.

With these changes `scripts/weakened-rules` missed one rule, that only all hosts may replace a lost etcd, which seed 839 had caught by luck. A random test now aims at it, and catches it at seed 6.

The test of a held-back host failed twice on a loaded machine, with a peak of 2.6 MB after stalls at 32 MiB. Stopping that host until it was evicted gave the same: `run.json` had the memory of
the last epoch alone. Workers now report their memory as they go (`the_peak_of_memory_covers_the_epochs_before_the_last`).

## The independent check of `1716526`

The promises were checked independently, from the documents and the built program alone, on a heavily loaded machine. There were 70 cases: 26 on one host,
and the rest on three, five and six. They killed workers 221 times and stopped them 140 times, killed hosts 62 times, and cut links, stopped etcd and damaged files.
Every result, table and diagnostic equalled the sequential run's, all 3,955 commits matched a replay, and none was taken back.

- **One case is slow, and not mended.** A hot spot with a long thin tail, on five hosts, twice overran the check's limit on an earlier build, and only just kept to it on this one.
  It always advanced. With no faults it takes 68 s there, and 42 s sequentially.
- **Not checked:** syncs, full or slow disks, racks, `--store`, `--etcd`, launchers and more than six hosts. Only our own tests cover those.
- **Suspected, from reading:** etcd restarts from disk when all five members are back. If two have old disks, two lag, and the fifth was evicted and holds no commit record,
  an old log might win. No test tries that yet.

## What-ifs, and checkpoints that are kept

The [check of `723dea2`](campaigns-of-the-first-release.md#found-on-the-way) found no wrong answer, but three lessons.

- **Links are not copies.** A what-if gave every host its first checkpoint by hard links to one file. That failed across file systems, and one flipped bit damaged them all. Three hosts now get copies, and a host that fails is left out.
- **A queue with no limit makes a late stop.** Kept checkpoints come at fixed virtual times, however slow the disk is. Dropping the queued ones on a signal would have needed all hosts to drop the same, so a run now waits for the disk instead.
- **Our first mend was worse than the bug.** It held the workers up for every checkpoint. The leader asks for the next as soon as one is recorded, so each round took a checkpoint, and the run crawled. Now only a kept checkpoint holds the run up, and a requested one waits its turn while the run goes on.

## Stopping at a signal

The same check left two faults in stopping, and reading the code around them found four more, and a new seed another. None lost an announced commit.

- **A launcher left as soon as no host was up** (seed 14211). It took any death after SIGTERM for the signal's doing. Behind that was a worse fault: it started no host again once it had asked for the last
  checkpoint, though a comment said that it did, so one lost host of three meant 60 s of waiting in vain. Now a stopping run restarts hosts like any other, and leaves early only if SIGTERM has ended each of them.
- **A late `resumed` line set the goal back** (seed 13032). The time that the last commit must reach was reset at `resumed`, which waits for etcd, and so can come long after work has begun. Resetting it
  to zero at `started` had [failed before](#a-pre-empted-run-named-a-stale-commit). `Started` now carries the commit that its epoch goes on from, and no other announcement moves the goal.
- **The request for a last checkpoint was sent once.** A host that was down missed it, and so did one that was waiting for its port. The launcher now answers every heartbeat with it.
- **Lines that the launcher hid still counted.** A lagging minority's progress could lower the goal. The stop now goes by what the user is shown.
- **A run that gave up waiting named a commit that fell short,** as if its work had been saved. T is now null then.
- **A signal to one host of three stopped the run if the other two were down,** since only running hosts were counted. It now takes half of all hosts as well.
- **A launcher that attached just after an epoch began printed no `resumed` line** (seed 15059, with two launchers). A host replayed its last commit to a newcomer, but not the one that it had resumed from.
  It now replays whichever came last, and only while that epoch lasts.

The two faults of the check each inferred a fact from a nearby event: the signal from a death, a new epoch from `resumed`. It is safer to have the fact sent.

Tests: `hosts_that_die_while_the_run_is_stopping_are_started_again_for_its_last_commit`, `a_launcher_does_without_its_last_commit_only_if_the_signal_has_ended_every_host`,
`a_resumed_line_that_waited_for_etcd_does_not_set_the_run_back`, `a_minority_that_lags_does_not_decide_where_the_run_stops`, `a_run_that_stops_waiting_does_not_name_a_commit_that_falls_short`,
`a_signal_to_a_minority_does_not_stop_the_run_while_the_others_are_down`, `a_new_launcher_hears_where_an_epoch_stands_only_while_it_lasts`. All failed first.

## The review of hand-over, sweeps on hosts and `--overwrite`

These were checked independently. Some 190 runs of new seeds found nothing. One bug came from repeating the short set on a busy machine, and the rest from reading the code and aiming at it.

| bug | how it was found | why the tests had missed it |
| --- | --- | --- |
| A run hung just before a real bug. A switch had failed in a staged quantum, its endpoints' earlier events were put back because they had speculated, and a block that has failed ran nothing more. | The short set's plan 8, once. Resuming 15 µs before the bug, with `--optimism 10us` and a checkpoint every 20 ms, hung in 4 runs of 43, and after the fix in none of 184. | It takes a safe quantum in a block that has history, and earlier events of endpoints in the same bucket. Three other settings gave no hang in 678 runs. |
| SIGHUP with mostly new machines that were not up ended a healthy run in 1.5 s. | By accident: a test script had left its new machines switched off. | A commit resets the count of failed starts, and tests commit every 200 ms. |
| Hosts that got SIGTERM 0.1 s apart stopped without a commit. | Asking what would make the test of SIGTERM flake. | Tests signalled all hosts within a millisecond. |
| `--overwrite` removed the secret and the record of a run whose hosts had outlived their launcher, and was refused only then. | Reading the order of checks and removals. | Only hosts with disks of their own hold no lock in the launcher's folder. |
| A sweep gave up on hosts whose earlier agents were still taking checkpoints. | Asking what would make the test of a killed sweep flake. | Its runs stop in milliseconds. |
| `saturate` wrote over the answer and the tables of 0.1.0. | Giving each command a folder of 0.1.0. | The fixtures had a run and a sweep, and no search. |

For `--overwrite`, asking the hosts first would not be enough, since the new run may list other machines or none. So a launcher leaves a file until it has stopped its hosts.
The price is that after a power cut the old run must be started and stopped once before it can be overwritten.

## The check of `61ab97f5`

It was checked independently, and found no wrong answer and no lost data. Nothing that failed was run again.

- **200 runs of new seeds** had 982 faults and 3,080 commits. One broke the order of lines: a host that was started by hand, and paused just before it printed, gave a true but older commit 1 ms after it woke. That fits [a known limit](../docs/recovery.md#late-lines).
- **105 scenarios aimed at the engine:** 104 equalled the sequential run. One, with `--hosts 4 --optimism none` on a busy machine, was a third done at its limit of 90 s, in nearly empty rounds.
- **The main job with 800 workers on 100 hosts,** on one machine and with a host killed, gave the sequential result.
- **Four runs, a sweep and a search of 0.1.0** opened whole.
