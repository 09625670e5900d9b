# Version 36 of the network model

It has only fixes. [The changelog](../CHANGELOG.md) lists the figures that move, and [bugs/](bugs/) has each cause.

## The kept results

All four were made again with `--sequential`, by a release build of `fd96487e`. That engine now takes no fast path. They ran side by side on a crowded machine, in 7 to 11 minutes each.
No digest moved. The main job's `mean_hops` went from 3.9657 to 3.9698, since it is now of the measuring window. No other figure moved.

## Against other simulators, and real machines

The same build was run through these again:

| script | result |
| --- | --- |
| `compare-ethernet` | 134 of 134 figures are within tolerance. |
| `compare-hardware` | Every cell of its table is as in 0.3.0. |
