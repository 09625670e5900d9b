# The model's version 31

It holds the fixes of release 0.2.2. [The changelog](../CHANGELOG.md) lists the figures that move.

## The kept results

All four were run with `--sequential` when the version was raised, before its fixes were merged, in 30 to 46 minutes on a busy machine. Only `model_version` changed in them.
