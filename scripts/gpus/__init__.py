"""The tables that scripts/compare-gpus reads."""
