"""The cases of `scripts/compare-flow`."""
