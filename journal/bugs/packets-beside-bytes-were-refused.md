# A distribution with a column of packets beside its sizes was refused

**Found by** an independent test of the readers. 0.3.0 did not have it.

**How it showed.** With a `unit`, the heading `bytes,packets,cdf` was said to name the sizes twice.

**Cause.** A `unit` made `packets` a name of that column, of the same rank as `size` and `bytes`.

**Fix.** Where they clash, `size` or `bytes` has the sizes. The other gets the usual warning.

**Test.** `a_column_of_packets_has_the_sizes_only_if_no_other_does`.
