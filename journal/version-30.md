# The model's version 30

It holds the fixes of release 0.2.1. [The changelog](../CHANGELOG.md) lists the figures that move.

## The kept results

All four were run again with `--sequential` at `ef70fa65`, side by side on a busy machine, in 26 to 39 minutes. Only `model_version` changed in them.
That run now [uses only the plain handler](bugs/t3-the-reference-took-hops.md), so it checks the hops too.

## What the fixes cost

`0d4f9f07` and `0b58bfb6` ran in turn on one 32-core virtual machine, three times each, with no warm-up. Only `--sequential` is measurably slower, by about 5%.

| wall time, s | `0d4f9f07` | with the fixes |
| --- | --- | --- |
| the main job | 8.9, 7.8, 6.9 | 6.9, 7.5, 6.9 |
| … with `--hosts 4` | 12.5, 12.4, 11.0 | 11.0, 11.8, 10.7 |
| … with `--sequential --until 4us` | 12.9, 12.8, 12.2 | 12.7, 13.5, 13.9 |
| `ai-131k` | 8.4, 8.5, 8.1 | 8.2, 8.4, 7.7 |
| `phold-remote` | 1.6, 1.9, 1.6 | 1.5, 3.2, 1.5 |

The main job's workers take 1.6 GiB in both. Other tenants of the real machine took 32 and 39 core-seconds from the old build's first two rounds, and 23 from the new one's second, so the apparent gains are noise.
The one slow run of `phold-remote` was not looked into. [Each bug's entry](README.md#bugs) has its cost in availability and in formats.

## After the later fixes

The same with `7e6efc26`. It gave all four kept results in parallel, byte for byte, so they were not made again.

| wall time, s | `0d4f9f07` | with the fixes |
| --- | --- | --- |
| the main job | 7.5, 6.7, 6.9 | 7.8, 7.3, 7.3 |
| … with `--hosts 4` | 10.8, 10.9, 11.2 | 12.0, 11.1, 11.5 |
| … with `--sequential --until 4us` | 12.8, 12.0, 13.6 | 12.3, 12.5, 12.8 |
| … with `--until 4us` | 1.2, 1.1, 1.0 | 1.8, 1.8, 1.8 |
| `ai-131k` | 10.0, 7.9, 7.8 | 8.6, 9.1, 8.8 |
| `phold-remote` | 5.3, 1.5, 1.4 | 1.7, 1.8, 1.4 |

So the main job is about 5% slower, and `ai-131k` about 11%. Which fixes cost that was not measured. A partial result takes 0.7 s longer, since [a process of its own](bugs/finish-of-a-partial-result-was-unguarded.md) sums it up.
Other tenants took 375 core-seconds from the old build's first round, and 43 from the new one's.
