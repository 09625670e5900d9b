# The fault check of 0.3.0

The promises of clusters and of dealt sweeps were checked independently, on the last candidates for the release. No run gave a wrong result, took a commit back or hung.
Two bugs lost work, and both are mended. One seed that had broken a promise was run again, after its mend.

## The method

The harness is outside this repository, and is not `scripts/faults`. It gives each machine a network namespace and an ext4 disk, whose power cuts lose all that was not synced.
It records every line by one clock, and holds the lines and the published files to `--sequential`. Its 27 families of seeds and its rules were not changed. All seeds were new.
About fifteen ran side by side on twelve cores of a machine whose load was 150 to 650.

It covers commits, failing hosts, signals, changes of the hosts file, guests, authorities, what-ifs and published files.
It does not cover Slurm, S3, strangers, more than 70 hosts, `sweep --hosts` or `saturate`, and none of those was checked here.

About half of the 27 families' runs had loads that use this release's features: rings under `uet` and `roce`, class weights with and without PFC, all-to-alls of one packet, a `zero-bubble` pipeline and
experts on named machines with rails, inference, and two traces at once. A profile showed that small rings speculate and form no [groups](leaf-groups.md), so ten runs had larger leaves and `--optimism none`, which do.
Under `roce` no load was seen to form one.

| commit | runs | of the 27 families | faults | commits | compared with `--sequential --until` | runs that broke a rule |
| --- | --- | --- | --- | --- | --- | --- |
| `097cc7d9` | 60 | 49 | 910 | 4,175 | 583 | 4 |
| `ab4a935e` | 141 | 112 | 1,769 | 10,495 | 1,345 | 3 |
| `8349eb88` | 59 | 45 | 668 | 3,970 | 571 | 3 |
| `77fff2ec`, with both mends | 20 | 8 | 114 | 1,335 | 317 | 1 |

Two runs were slow, though they kept committing: an uneven load at full speed took 589 s, and hosts with unlike flags under the traces took 553 s. Why was not looked into.
A third, `spares:9003`, was still committing when it was stopped for lack of time, at 39% after nine minutes. It has no verdict, and is not in the table.

## Promises that the harness lacked

Most of these came from reading the changes to recovery since 763513f2. They are counted in the table above, and these counts are of its first two rows. Eight more on `8349eb88` held.

| promise, or suspicion | runs | found |
| --- | --- | --- |
| `sweep --listen` gives one machine's tables and files, and starts no finished run again. Machines and the sweep lose power, pause, are cut off, and have disks that fill or hang. | 7 | It held. |
| A dealt run goes on from a late copy, after the sweep was killed or lost power. | 6 | [A bug](bugs/a-power-cut-spoiled-all-later-copies.md) on `097cc7d9`. It held in the five runs after the mend, of which two had a power cut. |
| Hosts that outlive a failure keep their links. | 1 | None of 12 to 30 ends of connections was new, after each of four faults. |
| Busy is not dead: nine hosts share a core with eight programs that spin. | 1 | There was no recovery in 30 s. A host that was then paused was left out after 1.7 s. |
| Three hosts of seven work and prune alone. The others return with two empty disks. | 4 | No commit was computed again. |
| Kept checkpoints get back to three machines after two disks are lost, and before hosts hand over. | 8 | It held. |
| Epochs that keep failing do not fill the disks. | 1 | A disk had three checkpoints at most. |
| Single connections fall silent, and packs of rows are damaged. | 6 | It held. |

## The runs that broke a rule

| run | what it was |
| --- | --- |
| `shelved:9001` | The bug of the copies, above. |
| `whatif:9002` | [A bug](bugs/an-old-listing-of-the-store.md): an old listing of the store. On `77fff2ec` that seed held. A seed does not fix the timing, so the next row is the better evidence. |
| `stale:9006`, `stale:9007` | The same bug, provoked on purpose. It showed in two runs of three before the mend, and in none of ten after it. Three earlier runs had a rule that could miss it, and one that was cut short showed it too. |
| `guests-new:9005`, `elastic-new:9029`, and `guests:8201` of the check before | The harness sent SIGTERM to a machine that it had paused, and kept it paused while it waited 100 s for it to leave. Four runs that do so on purpose showed the processes stopped, and each left within a second of waking. |
| `authorities-new:9001`, `authorities:9003`, and `authorities:8201` of the check before | The last commit was in a `--store`, and the harness started the run without that, with `--take-over`. It does not count a store as a lost disk. In two runs that do so on purpose, the store had all six files and the hosts none. With the store given back the run resumed, and without it the run computed that commit again. |
| `successors-new:9018` | Two machines left, were listed again within 2 s, and were removed 5 s later. A launcher waits 8 s before it starts a host that has left, so they never ran, and could not say that they had handed over. |
| `recorder-new:9070` | The launcher said within 0.3 s that its disk was full. The harness began to listen for that only once it had finished filling the disk. |
| `whatif:9011` | The harness saw no commit for 150 s, since it waited for one later than the parent's last. The what-if made 472 in that time, never more than 0.6 s apart. |

## The main job while hosts are killed

On `8349eb88`, `scenarios/corvane.toml` ran with 800 workers on 100 hosts, all on one machine of 32 cores. Every 10 s a host was killed, and came back with an empty disk 3 s later. Four of the 13 were the leader.
The run ended after 136 s, with 34 commits and none computed again. All three copies of `result.json` were byte for byte `scenarios/corvane.result.json`.
A new epoch began 0.9 to 2.4 s after each kill, and its first commit came after 2.7 to 4.3 s. The processes held 41 GB at most, counting memory that workers share once for each. It was run once.
