# The model's version 31

It holds the fixes of release 0.2.2. [The changelog](../CHANGELOG.md) lists the figures that move.

## The kept results

All four were run with `--sequential` when the version was raised, before its fixes were merged, in 30 to 46 minutes on a busy machine. Only `model_version` changed in them.
With nearly all the fixes, the parallel engine gave the same four files, and `fb376fa9` gave the main job's.

## What the fixes cost

`0d4f9f07` and `fb376fa9` ran in turn on one 32-core virtual machine, in three rounds with no warm-up.

| wall time, s | `0d4f9f07` | with the fixes |
| --- | --- | --- |
| the main job, twice a round | 7.9, 7.1, 6.8, 6.9, 7.1, 7.1 | 7.0, 6.9, 7.3, 6.7, 7.7, 7.7 |
| … with `--hosts 4` | 11.4, 11.2, 11.7 | 11.4, 11.2, 12.1 |
| `ai-131k` | 7.7, 8.0, 8.0 | 8.5, 9.8, 8.9 |

The main job's difference is within the noise. `ai-131k` is about 12% slower, as it was [in version 30](version-30.md). Other tenants took 8 to 14 core-seconds from each of the old build's rounds, and 5 to 20 from the new one's.
[Default algorithms](bugs/defaults-went-by-crude-formulas.md) can cost far more in other scenarios.
