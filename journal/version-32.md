# The model's version 32

It holds the fixes of release 0.2.3. [The changelog](../CHANGELOG.md) lists the figures that move.

## The kept results

All four were run with `--sequential` at `0d33c90e`, which has every change to the model, in 25 to 43 minutes on a busy machine. Only `model_version` changed in them.

## What the fixes cost

They have not been timed. The last timings are those of [version 31](version-31.md). Since then, each send that is no packet or credit has gained a branch.
