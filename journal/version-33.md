# The model's version 33

It holds the library's choice of algorithms, the new training step, routers that notice dead links, and one test of overload. [The changelog](../CHANGELOG.md) lists the figures that move.

## The kept results

All four were run with `--sequential`.
