# T: faults that no test made

**How it showed.** Of about 2,000 runs of the fault harness none met L1 to L5, L8 or L10. No plan named a machine twice, lost a launched run's every disk,
changed the hosts file, shared a store or failed a call. And a launcher's hosts all saw one folder, so they knew each other's records.

**Fix.** [`faults/sites.py`](../../faults/sites.py) has four new families, and `scripts/faults short` has a plan of each. Their machines have disks of their own, also under a launcher, and copies
are counted by machine. Every run owes commits after its faults, and is too long to creep to its end instead. No earlier plan has changed.
The recovery simulation has calls that fail and another run's checkpoints (`surroundings.rs`), and 300 epochs with the run's own etcd.

**Test.** Each family, on the build from before the fixes:

| family | runs that fail on d49f008 | what they show |
| --- | --- | --- |
| `lost-disks` | 4 of 12 | commits go back |
| `rehosting` | 5 of 12 | commits go back |
| `neighbours` | 12 of 12 | one run deletes the checkpoints of the other |
| `failing-calls` | 5 of 12 | a checkpoint is computed again, or a launcher gives up |

**Cost.** None but the tests' time. etcd's own calls never fail, since they pass the harness's library by.

**Checked independently.** The four plans of `scripts/faults short` each failed twice of twice on d49f008, for the right reason, and passed five times of five on two cores.
Ten new seeds of each family, and of `what-ifs`, passed.
