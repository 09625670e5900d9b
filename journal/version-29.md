# The model's version 29

These changes were merged as one version. [The changelog](../CHANGELOG.md) has the upgrade steps.

| change | what moves |
| --- | --- |
| [The ports that lead down an Ethernet tree are LPs of their own](skewed-fronts.md) | Such a fabric's digest, and its counts of LPs and events. Its figures move only where events tie. |
| [A busy Ethernet switch sweeps its ports steadily](visits.md) | Ethernet's digests, and its counts of events by up to 2%. |
| [GOAL runs on the jobs' executor](applications.md) | The digests of GOAL, CSV and htsim traces. |
| The default window follows the endpoints' real links | `reliable` runs on a topology file whose speeds differ from `links.bandwidth`. |

## The kept results

All four were run again with `--sequential`, side by side on a busy machine, in 17 to 24 minutes. Only `model_version` changed in them.

## A trace's start

`large/llama-24k` has a GOAL schedule of 1.2 million operations, and now takes longer to start than in 0.1.0: 5.5 s against 3.5 to its first microsecond, on two workers of a busy machine.

- Its parsers grew new lists for each rank, and queued for the allocator's one lock. Keeping the lists cut the time in the kernel from 4.0 s to under 2.1.
- The dry run that looks for operations which can't finish takes 3.2 s on one core, and is what is left. It visits the ranks in the order of time, and its profile is flat.
  Letting each rank run as far as it can should keep it in the cache, but could change what a wildcard matches. That was not tried.
