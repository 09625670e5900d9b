# N14: keys that did nothing were accepted in silence

**How it showed.** `links.bandwidth.local` and `router.buffer.local` in a topology with no local links,
`router.dynamic_threshold` with no shared buffer, `transport.control_weight` under PFC and `transport.max_trims` without
trimming got no warning. A sweep of one gave identical runs.

**Cause.** Only latencies were checked against the tiers that the topology has, and the other keys against nothing.

**Fix.** Each is reported as ignored, so it is a warning in a file and an error with `--set`. So is a bandwidth that a
graph's file overrides on every link. The buffer of a missing tier used to leak into UGAL's default bias and the
inventory, and no longer does.

**Test.** `keys_that_do_nothing_are_reported`, in `crates/network/tests/network/ignored_keys.rs`.

**Cost.** A `--set` of such a key is now refused. `Blueprint::given_bandwidth` of a topology takes `&mut self`.

**Checked independently.** No key that is refused as ignored had any effect, in 25 designs.
