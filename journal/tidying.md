# Tidying

## After the speed work

The tree was read afresh, as by someone who must add a topology and replace the GVT algorithm. Trying those two things found more than reading did.

- **A topology.** A throw-away hypercube compiled, and silently gave wrong latencies, because `Shape` had defaults for what it left out. `Shape` now has none, so a
  forgotten field does not compile. The endpoint and the summary also knew traces by name; any pattern may now keep totals and report them.
- **GVT** was not in one folder: the worker kept its own accounts of what was in flight. They moved to `gvt/member.rs`. An algorithm that counts received messages would still need one
  more call in `handle_batch`.
- **Reverting fixes to see their tests fail** showed one test that passed either way, and three holes behind it. They are among [the findings](fault-findings.md).

**Left as it is.** `--leash`, which only tests use, reaches into the protocol through two fields of `Action::Cut`. Only the leader knows them, so moving them out would keep the same state twice.
The report repeats the tables' column names and each topology's numbering, as the price of depending on no model.

### Is it slower?

No. The main job on one 32-core machine, in turn with 594473a, the last commit before the tidying; every run gave the sequential result. Seconds, in order:

| | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 594473a | 20.7 | 19.7 | 16.4 | 15.4 | 15.4 | 15.2 | 15.1 |
| b79055f, tidied | 20.5 | 19.3 | 15.9 | 15.2 | 15.9 | 15.3 | 15.5 |
| 594473a, on another machine | 21.4 | 16.9 | 16.7 | 21.1 | 20.5 | | |
| 16a1aee, two fixes later | 19.1 | 16.8 | 16.7 | 16.6 | 16.1 | | |

The first medians say 3% slower and the second 19% faster, and both are noise: the slow runs are those in which the host took processor time away. Pair by pair, the first seven differ by
0.04 s on average, in favour of the tidied code.

## Reading the tree afresh, after a61cfa7

This time the reader was taken to know ROSS or etcd, and nothing of warpsim. No result changed.

### Names and comments

A name was changed if its definition had to be opened to guess what it holds.

| was | is |
| --- | --- |
| `Evening`, `Sizing` | `Repartitioner`, `Autoscaler` |
| `cautious_until`, `Hurry`, `Tally`, `setbacks`, `few` | `conservative_until`, `PrepareToStop`, `FailureCounts`, `recent_view_changes`, `max_outliers` |
| `Installation`, `tether` | `PublicationWriter`, `die_with_parent` |
| `Account`, `Spending`, `Work` | `RunMetrics`, `WorkerTime`, `CommonFlags` |
| `near` and `far`, `Closure`, `Directory`, `Shape` | `block_lookahead` and `host_lookahead`, `ClosedRound`, `RangeIndex`, `ClusterShape` |

Most comments that were riddles had one of two habits. They said "it" for something that they never named, or "so many" for a constant's value. Twelve tests
had names such as `nor_do_they_where_some_hosts_are_spares`, which mean nothing in a list of failures.

`--leash` kept its name, since the fault harness passes it to earlier builds too. So did the fields of `etcd.json`, which a resumed run reads.
`--leash` and `--delay-messages` are the only flags for testing. Tests use both, and the help now shows neither.

### Circles of imports

The old test looked at two crates, and counted an item for the module that exports it again, which hid every circle through a `lib.rs`. The new one follows each import to its definition, in every crate.
The cure was nearly always to move a shared type into a module of its own. One circle is allowed: a `Model` is handed a `Context`, which sends that model's events.

### A model of one's own

| option | for | against |
| --- | --- | --- |
| a library with no default features, and the program in a second package | nothing to turn off | Cargo gives a test the path only of its own package's program, so all tests of the command line would move |
| **default features, which a model turns off** | the usual way in Rust; `cargo install` is as before | a model must say `default-features = false` |

The features are `etcd`, `s3`, `network` and `phold`. `examples/queue-lock` has none of them, and built from 230 packages where the program needed 274. Asked for several hosts or for S3, it names the feature to add.
TLS is still built, with its C library, because the transport's types run through the whole host. A test reads the example's `cargo tree`, and `scripts/test` lints it alone, since a build of the workspace unites all features.

### Libraries and duplicates

`procfs-core` now parses `/proc`. These stay written by hand:

| code | the crate | why not |
| --- | --- | --- |
| the latency histogram | `hdrhistogram` | other bins would change the percentiles of every kept result |
| the gRPC calls to etcd, 57 lines | `etcd-client` | it needs `protoc` to build |
| compressing shards on several threads, 11 lines | `rayon` | every host would keep a thread for each core from its first checkpoint on, even a hundred hosts on one machine |
| writing a file atomically | `tempfile` | the syncs of the file and its folder are most of the code, and would remain |

A search for runs of six like lines found 112 pairs. Outside the network model, one of the first 60 was the same logic: the fault harness's ten commands that take only seeds. They are now a table, with the same help and
the same plans. The rest are lists of fields, constants, and the bare bones of test models. No file has more than 600 lines.

### The engine is still longer than at 8592cfd

That aim is missed. Lines in `crates/engine/src`, and in brackets without comments, blank lines and tests:

| | 8592cfd | b2edf60 |
| --- | --- | --- |
| `worker` and `round`, which gained the balancer of blocks | 2,183 (1,525) | 2,906 (1,944) |
| `what_if`, `retrace` and `watching`, for `--from` and `explain` | | 689 (540) |
| `partition` and `owners`, which deal ranges out | 341 (200) | 609 (340) |
| `block` | 2,877 (2,199) | 3,185 (2,429) |
| `wire`, which gained plain tables | 784 (579) | 952 (704) |
| the rest | 2,164 (1,513) | 2,271 (1,554) |
| all | 8,349 (6,016) | 10,612 (7,511) |

Another 715 lines of the hot path are in `crates/model/src/kernel`. A search for public functions without a caller found none, and what has grown is a feature or a gain that its own entry measures.
Moving `scaling`, `profile` or `wire` to another crate would lower the count and simplify nothing, so that was not done.

### Small faults

- **A flood of idle connections could cost an epoch.** A cluster test failed once, on a machine with a load of 490: the worker that it meant to kill was gone. A flooded host drops its oldest handshakes, and the logs
  suggest that one was a peer's, which then reported the host as unreachable. Now a host dials again, three times at most, if the other side hangs up in the handshake. The fault test is as it was, and a new test drops two handshakes on purpose.
- **`--until` ended about 0.7 s after its commit.** The guess was a wait. A profile showed none: the time goes on reading the checkpoint back to make `partial.json`. One step was needless, a copy of the whole file before its shards were unpacked.
  Without it, the main job to 30 µs on 8 workers exits 0.30 s after its commit, where a61cfa7 takes 0.39 s (medians of five, in turn, with the same `partial.json`). The rest would go only if the workers made the partial result.
- **A Slurm test failed once,** and left no log. Reading found a race that would do it: each test chose six ports of 4,000, and let them go before its daemons bound them, while other tests were choosing theirs. The ports are now locked.
  That this was the cause is not proved.

### The time of `scripts/test`

It took 826 s on 32 cores, one step after another, and most steps leave most cores idle. Measured singly, on 22 cores of a busy machine:

| step | seconds | what bounds it |
| --- | --- | --- |
| the release build | 144 | 12 jobs, and one unit of code for each crate |
| the report's and Python's tests | 100 | one test at a time |
| `loom` on the scheduler | 56 | one thread |
| the network model's tests, and the documents' | 36, and 30 to 73 | one long test; building the tutorial's crate |
| the cluster's tests, and the fault harness | 133 and 138 | timeouts |

So builds, lints and the suites without faults now run side by side. The Python package had a third build of its own, and now shares the release build, which takes it 4 s.
The suites that inject faults into processes still have the machine to themselves, one after another. `cargo nextest` was not tried: it would be one more thing to install, and could not overlap the builds.

### Platforms

The workspace passes `clippy` for arm64 Linux. Under `qemu-user`, sequential runs of six examples and of `corvane-1k` leave the same `result.json` and tables as on x86-64. No parallel run has been tried there, so
neither has the weaker memory order of that processor, except as `loom` models it.
