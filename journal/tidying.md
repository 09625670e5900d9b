# Tidying after the speed work

The tree was read afresh, as by someone who must add a topology and replace the GVT algorithm. Trying those two things found more than reading did.

- **A topology.** A throw-away hypercube compiled, and silently gave wrong latencies, because `Shape` had defaults for what it left out. `Shape` now has none, so a
  forgotten field does not compile. The endpoint and the summary also knew traces by name; any pattern may now keep totals and report them.
- **GVT** was not in one folder: the worker kept its own accounts of what was in flight. They moved to `gvt/member.rs`. An algorithm that counts received messages would still need one
  more call in `handle_batch`.
- **Reverting fixes to see their tests fail** showed one test that passed either way, and three holes behind it. They are among [the findings](fault-findings.md).

**Left as it is.** `--leash`, which only tests use, reaches into the protocol through two fields of `Action::Cut`. Only the leader knows them, so moving them out would keep the same state twice.
The report repeats the tables' column names and each topology's numbering, as the price of depending on no model.

## Is it slower?

No. The main job on one 32-core machine, in turn with 594473a, the last commit before the tidying; every run gave the sequential result. Seconds, in order:

| | | | | | | | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 594473a | 20.7 | 19.7 | 16.4 | 15.4 | 15.4 | 15.2 | 15.1 |
| b79055f, tidied | 20.5 | 19.3 | 15.9 | 15.2 | 15.9 | 15.3 | 15.5 |
| 594473a, on another machine | 21.4 | 16.9 | 16.7 | 21.1 | 20.5 | | |
| 16a1aee, two fixes later | 19.1 | 16.8 | 16.7 | 16.6 | 16.1 | | |

The first medians say 3% slower and the second 19% faster, and both are noise: the slow runs are those in which the host took processor time away. Pair by pair, the first seven differ by
0.04 s on average, in favour of the tidied code.
