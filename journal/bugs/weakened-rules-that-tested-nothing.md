# Two of the weakened rules tested nothing

**How it showed.** `scripts/weakened-rules` had not been run whole since the fixes to recovery. It stopped at "a damaged record is no record", which no longer compiled,
and none of 2,000 seeds caught "all copies may be in one rack".

**Cause.** The first named a type that its file no longer imports. The second took a preference out of `next_holder`. That used to be the rule, but `further_holders`
now adds copies until they span two racks, so the weakened program was still right.

**Fix.** The first is mended. The second now weakens the rule itself, in `Spread::of`, and seed 10 catches it.

**Test.** The script. Each of its 46 rules is caught, all but seven within the first 60 seeds, and the last by seed 541. Most were tried on `224c806`.

**Cost.** None.

**A third.** Later, no seed caught "a host that keeps restarting may take the lead". [Another fix](long-recoveries-begin-again.md) lets steady hosts step in after 14 view changes in vain,
which the random runs' hosts brought about well within their limit. The rule still matters where restarts are rare, since each new leader waits 40 s afresh for a silent etcd.
`no_first_host_that_keeps_restarting_puts_off_the_replacement_of_a_silent_etcd` has such runs, and seed 6 catches the weakened rule.
