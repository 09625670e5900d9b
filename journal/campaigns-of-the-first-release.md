# Fault campaigns up to release 0.1.0

What [the fault harness](../docs/promises.md) found on `723dea2`, in 1,961 runs: **no answer was wrong, no commit went back, and no run hung.** It found two lesser faults,
both in how a pre-empted run stops, which [have been mended](#two-early-stops). This was checked independently, without sight of the source. Aimed tests then found
[many bugs](README.md#bugs) in `d49f008`, and [another check](#after-the-fixes) followed their fixes. The journal has
[the campaigns on earlier versions](earlier-campaigns.md), and [the bugs that they found](fault-findings.md). Several of those showed in one run of
hundreds, and only by its timing, so more may be left.

## After the fixes

The promises were listed and checked independently, without sight of the source and with another harness, which is not in this repository. Each host was a process of its own,
on one loaded machine. The faults included lost and old disks, changed hosts files, lost records, crowded and sick machines, and pre-emption.

| build | runs | faults | commits checked | of those, against `--sequential --until` | runs that failed |
| --- | --- | --- | --- | --- | --- |
| `a378c33` (165 runs) and `6e918e3` (48) | 213 | 1,541 | 6,676 | 3,501 | 0 |
| `4479aad` | 100 | 830 | 2,790 | 1,796 | 4 |
| `a3c897f`, without silent damage | 69 | 613 | 1,827 | 1,159 | 0 |
| `fa2cfc9` | 71 | 621 | 2,961 | 1,129 | 1 |
| `259b023` | 80 | 648 | 3,151 | 1,212 | 0 |
| `d7e6af6` | 259 | 2,281 | 10,041 | 4,365 | 0 |
| `b5d9d73` | 102 | 731 | 5,775 | 1,324 | 0 |
| `43d3161` | 220 | 1,920 | 11,020 | 3,858 | 0 |
| `590f4eb` | 85 | 907 | 3,889 | 1,360 | 0 |
| `6a25b19` | 228 | 2,231 | 8,658 | 4,071 | 0 |

No answer was wrong, no commit went back, and no run hung. The five failures are among the runs that damaged files silently: [old records stay damaged](bugs/damaged-old-records-stay.md),
and [damaged pieces are found late](bugs/damaged-pieces-are-found-late.md). Both have since been fixed. No run was aimed at [the known issues](../docs/known-issues.md).

On `d7e6af6` each of the 91 promises was tried, by these runs or by about 150 other cases, and one was broken: [memory grew](bugs/memory-grows-with-the-time-series.md). Three of the runs were large, and each published the sequential result: the main job with 800 workers on
100 hosts, through kills, pauses, wiped disks and a power cut; 24 hosts with tables, through 100 recoveries; and 64 hosts with `--store`, pre-empted five times. On `fa2cfc9`, 260 hosts held too.
The project's own harness passed 116 runs of new seeds on `d7e6af6`, in 16 of its campaigns. Two small fixes came after that build: to [Chakra traces](bugs/q2-chakra-trace-without-its-last-file.md), and to [`cpu_s`](bugs/workers-time-counted-twice.md).

On `b5d9d73` all 91 were tried again, by 256 cases, and on `43d3161` with new seeds and 120 more runs. None broke. One case was wrong, since it demanded a commit of a run that had rightly ended before its first, and was replaced.
The large runs and the project's own campaigns were not repeated. No case is aimed at [the known issues](../docs/known-issues.md). Two small changes came after `43d3161`: to putting removed files back, and to the probe of a port.

The last two rows are from a new set of 52 cases. On `590f4eb` it found [a launcher that did not end](bugs/launcher-waits-for-a-host-that-cannot-die.md), and a small model whose memory grew by 11%.
Checks that also read the source made about fifty more finds, over half of them in new fixes. On `6a25b19` [no promise broke](promises-of-the-first-release.md), and all 114 scripts of the known bugs held.
The main job ran with 800 workers on 100 hosts through kills, pauses, wiped disks and a power cut, and 12 hosts with tables through 100 recoveries; a first try at that ended after 56, and was made three times as long.
Each published the sequential files. One small change to `saturate` came after that build. The project's own long campaigns were not repeated.

## The last check

A third set of 53 cases ran with the fault runs and the 114 scripts of the known bugs, on a machine that was loaded up to thirty times over. Unlike the earlier sets, it aims at the known issues too.

| build | runs | faults | commits checked | of those, against `--sequential --until` | runs that failed |
| --- | --- | --- | --- | --- | --- |
| `30b30f2` | 146 | 1,527 | 8,831 | 3,066 | 0 |
| `1884739` | 200 | 1,841 | 9,650 | 4,250 | 1 |
| `637214c` | 200 | 1,964 | 10,707 | 4,289 | 1 |

No file and no commit differed from the sequential run's. The run that failed on `1884739` had lost all copies of its checkpoint, and had computed nine tenths of it again when the 150 s that the check allows for a commit were over. It then ended with the right files.
Four cases failed on `1884739`, each by a known issue or limit, as [the list of promises](promises-of-the-first-release.md) says. So did the script `idle-connections-to-etcd`, which ran out of time while its run was committing.

On `637214c` the same cases and script failed, and so did one with a clock at 1970. One run of nine hosts, which kept losing touch on the loaded machine, made no commit in 150 s after its faults, and ended with the right files; its cause was not established.
The main job held there with 800 workers on 100 hosts, and so did a run with tables through over 100 recoveries.

On `30b30f2` the main job also held with 800 workers on 100 hosts, and so did 269 hosts, and a run with tables through 110 recoveries. One run and the first try at 269 hosts were starved by the harness itself, and were made again with the same seeds.
Between those two builds, checks that read the source made some eighty finds, and about half were in new fixes. The last of them still made two, whose small mends came after `1884739`.

The ten fuzzers ran for ten minutes each on `bea7276`, or until they failed. Two did: by [an overflow](bugs/round-trip-overflows.md) and by [forged frames](bugs/forged-frames-stop-a-worker.md). Both are fixed.
On that build the comparisons with BookSim and the hardware gave the figures of their pages again, all 134 of Ethernet's were within tolerance, and the four kept results came out the same from `--sequential`.

## Random scenarios

These test the network model against [oracles](random-scenarios.md) that do not depend on the sequential run, and parallel runs against that one. The seeds from 3,300,360 on draw more mixed bandwidths,
planes and `rccc`, and one in ten has thousands of steps at one instant. The oracles were worked out on the first 640 of them, and then 5,000 new ones were run:

```sh
WARPSIM_SEEDS=3301000..3306000 cargo test -p warpsim --test random -- an_idle gets_on parallel_runs
```

No parallel run differed, no run hung, and none without a planted bug exited with 3. These seeds failed, and now pass:

| seed | what it showed | what changed |
| --- | --- | --- |
| 3,300,410 | Packets were sent twice with no warning. | [The model](bugs/packets-sent-twice-in-silence.md) |
| 3,304,095 | A light load was `saturated`. | [The model](bugs/n2-idle-network-called-saturated.md) |
| 3,300,445 | A million events delivered nothing: 5,664 Ethernet flows were cut off at once, and each had its 100 retries. | The oracle allows 1,000 more events for each flow of such a crowd. |
| 3,301,632 | The same, in a [collapse under trimmed headers](../docs/ethernet.md#the-switch), which `max_trims` ended and the result named. | The oracle allows 20 more events for each trim of such a run. |
| 3,303,150, 3,303,849 and 3,304,392 | RoCE without PFC used up its 8 retries, though no link was lossy. | The oracle allows that, if more retries deliver everything. |
| 3,302,662 | A lone message took 4 ns more than its idle latency, on another of a dragonfly's shortest paths. | There the oracle tries other seeds, of which one must be exact. |
| 3,301,616 | The scenario was not valid. | The generator |

A lone flow's time can also depend on marks, trims and ties, which are drawn by the endpoints' numbers. On Ethernet and among planes, two numberings that differ must then have overlapping ranges, over 12 seeds and starts,
or else take the same time once no link's rate is a multiple of another's.

After the model's last fixes, the seeds `3320000..3325000` were run. The first 3,000 of them found the last bug, so they ran before its fix, and the 121 that it can affect ran again.
No parallel run differed, and none hung.

| seed | what it showed | what changed |
| --- | --- | --- |
| 3,321,372 | A RoCE flow over four planes took a third longer from another endpoint. | [The model](bugs/roce-over-planes-goes-by-the-senders-number.md) |
| 3,320,305 | A lone flow under PFC took 0.4% longer, by ties that recur at a fixed period. | The oracle takes the ties out, and the times are then equal. |
| 3,322,426 | Its folder vanished from the shared machine while it ran. It passed when run again. | Nothing |
| 3,322,961 | Its parallel run, of 67 million events, was still advancing when the campaign's time ran out, so it was not compared. | Nothing |

On version 25 of the model, the seeds `3342000..3347000` were run. No parallel run differed, and none hung. One failed an oracle, and [still does](bugs/cut-off-flows-retry-for-long.md).

## On one machine

24 cores of a shared machine, loaded about five times over. A run has one to ten hosts, and lasts some seconds. Every run that was started is counted, and a what-if and its parent count as one.
A fault is counted when it is aimed; a few find nothing to hit. `seeds 1-520` ran on a real disk. The rest ran on a file system in memory, where etcd's syncs are quicker.

| `scripts/faults …` | runs | faults | commits checked | runs that failed |
| --- | --- | --- | --- | --- |
| `seeds 1-520`, as in every campaign | 520 | 1,041 | 3,469 | 0 |
| `seeds 3001-3100 13032` | 101 | 222 | 631 | 0 |
| `seeds 14001-14268`, never run before | 268 | 623 | 1,521 | 1 |
| `what-ifs 501-784 1121-1140`, never run before, and 24 seeds that had failed on earlier builds | 328 | 924 | 8,753 | 0 |
| `ai 561-654 2221-2260`, never run before | 134 | 283 | 762 | 0 |
| `classes 631-660 2211-2220` | 40 | 89 | 237 | 0 |
| `crowded 771-834 2311-2320` | 74 | 147 | 503 | 0 |
| `spares 101-120` | 20 | 34 | 94 | 0 |
| `slow-stop 0-7 101-130 201-208` | 46 | 92 | 638 | 0 |
| `slow-keeping 0-7` | 8 | 8 | 134 | 0 |
| `sick 1-96` | 96 | 138 | 642 | 1 |
| `sick 70` twenty times, and every eighth of `406-598`, with [the harness mended](#faults-of-the-harness) | 45 | 76 | 387 | 0 |
| `sick-late 8-16 24` | 10 | 10 | 220 | 0 |
| `old-disks 1-24 105` | 25 | 25 | 327 | 0 |
| `amnesia 1-18`, and `1-6` with `--fault double-amnesia` | 24 | 24 | 103 | 0 |
| `commits 1-100` | 100 | 100 | 579 | 0 |
| `racks 1-30` | 30 | 45 | 280 | 0 |
| `alone 1-12` | 12 | 12 | 0 | 0 |
| `rows 1-20` | 20 | 40 | 235 | 0 |
| `resizing 1-16` | 16 | 26 | 35 | 0 |
| `seeds 1-12 --load corvane-1k` | 12 | 31 | 48 | 0 |
| `sweeps 1-16 101-116`, each stopped three times | 32 |  |  | 0 |
| all | 1,961 | 3,990 | 19,598 | 2 |

`short` passed too. Seed 478, which had no verdict in the last campaign, passed. Of the what-ifs, 279 started later than zero, 212 had the launcher of a hosts file, 81 a `--store` and 62 the site's etcd.
The failure in `sick` was [the harness's own](#faults-of-the-harness). The fuzzers and the seeded simulations are not part of these figures.

### Two early stops

After SIGTERM, a launcher left as soon as no host was up (`seeds 14211`). And a run that was pre-empted before its etcd was up could stop at an old
checkpoint (`seeds 13032`, on `97842f4`). Neither lost anything that had been announced. **Both are mended:** 36 of 36 aimed runs passed on `d49f008`.

### A late stop

In the last campaign, a pre-empted run with slow disks announced up to five more commits before it stopped, where the check allows three. **That is mended.** All 46 runs of `slow-stop` were pre-empted before their end,
and none announced more than three. Sixteen are without `--keep-checkpoints`, and those plans passed on `3a4e0c3` and `97842f4` as well.

### Found on the way

The check ran on four earlier builds too. No answer was wrong there either, and no commit went back.

| build | runs | failed |
| --- | --- | --- |
| a trial build, with the new campaigns and `slow-stop` only | 392 | 13 |
| `3a4e0c3` | 1,673 | 11 |
| `b2edf60`, cut short | 569 | 3 |
| `97842f4`, cut short | 1,330 | 3 |

| what happened | a seed | mended in |
| --- | --- | --- |
| A what-if exited with status 1 if its hosts' folders were on different file systems. | `what-ifs 11` | 3a4e0c3 |
| So it did if one host lost its power or its disk while the first checkpoint was being copied. | `what-ifs 58` | 3a4e0c3 |
| A what-if's copies of that checkpoint were links to one file, so one flipped bit spoilt them all. | `what-ifs 230` | b2edf60 |
| After SIGUSR1, a launcher whose hosts had all lost power left at once, with no commit. | `what-ifs 236` | b2edf60 |
| With `--keep-checkpoints`, a pre-empted run first announced a queue of kept checkpoints, up to seven. This took three mends. | `what-ifs 123` and `94`, `slow-stop 103` | 3a4e0c3, 97842f4, 723dea2 |
| After the first of those mends, such a run advanced by one round for each checkpoint if its disks were slow. Seven runs had not ended after 180 s, some with no fault at all. | `what-ifs 248` | 97842f4 |
| A launcher's last `started` line named an epoch that was over, while another epoch committed. | `seeds 3005` | 97842f4 |

### Faults of the harness

- **It missed the syncs of a host that could open no more files,** because its library needed a socket to report one. So `sick 70` seemed to commit with two copies, once on `97842f4` and once on `723dea2`. The third copy was on the disk
  both times. The library now reports through a child process, and the check is unchanged. In twenty more runs of that seed, 138 syncs were reported that way, and none of the runs failed.
  An independent review then found that the child could outlive a host that was killed, and report a sync that was never made. It now dies with the host; those twenty runs came before that.
- **It took a what-if's first checkpoint to have three copies at once.** On `b2edf60`, `what-ifs 230` was killed while copying, and the only record so far was damaged, so the run rightly computed it again. The check now allows just that, and still fails the run with the linked copies.

### Not covered

[The list of promises](../docs/promises.md#promises-that-other-tests-check) says what the harness never tries. Of what is new in this version:

- No run had more than ten hosts, or about 72 workers. So links among scores of hosts, and hundreds of workers starting at once, met no faults.
- Checkpoints and frames were small, but for the twelve runs of `corvane-1k`. Nothing measured memory.
- Stolen time was only reported to the hosts. None was really taken from them.
- Every what-if's hosts could see the launcher's folder. None used S3, or started from another what-if.
- This check made no fault on real machines. [Our own trial](../docs/performance.md) of 0.1.0 on 100 VMs destroyed one, starved one and froze a rack, and checked only the results.

## On real machines

These runs are of `b5021c1`, before [recovery was rebuilt](one-authority.md). The faults were made from outside the VMs, by means that are not in this repository. Each run was tried once. No sync can be seen in these records.

**Six two-core VMs**, 24 ms apart, met 26 random faults in 150 s: 12 power cuts (3 to all machines, 5 with an empty disk after), 11 partitions (3 one way, 6 into halves) and 3 pauses.
All 56 commits and all six hosts' files were the sequential run's. Every host ended with status 0, and no process was left.

```sh
warpsim host scenarios/corvane-1k.toml --set traffic.0.messages=1500 --workers 12 --checkpoint-every 2s --hosts FILE --index I --out DIR --json
scripts/faults check scenarios/corvane-1k.toml gathered/ --set traffic.0.messages=1500 --lost 3
```

**The main job, with 800 workers on 100 one-core VMs:**

```sh
warpsim host scenarios/corvane.toml --workers 800 --checkpoint-every 2s --hosts FILE --index I --out DIR --json
```

| at | fault |
| --- | --- |
| 9 s | a power cut to host 23, which is started again 2 s later |
| 16 s | likewise to host 0, which comes back with an empty disk |
| 23 s | ten scattered hosts are cut off for 6 s |
| 32 s | host 42 and its disk are destroyed |
| 37 s | host 61 is paused for 3 s |
| unplanned | host 18 loses touch with some others, and is left out |

It published the sequential result after 46 s and 10 recoveries. The hosts agreed on each of 16 commits, and no `commit` or `resumed` line was below an earlier commit, within a log or, by the
machines' clocks, between logs. Every host but the destroyed one ended with status 0; that one's log went with it. No process was left.

Sequential runs to every commit would have taken too long. So the first was compared with `--sequential --until`, and all with one machine of 16 workers, which was taken from each commit's time to the next with `--until`.
