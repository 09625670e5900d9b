# Counts, and time, ended in silence

**Found by** an independent test at the simulator's limits.

**How it showed.** Under PFC an output's queue wrapped round at 4 GiB. `mean_hops` stayed at 65,535. After 53 days of simulated time, `reliable` gave a packet up at its first loss, probes and greetings stopped, and planted bugs never struck. An estimate that passed 213 days panicked.

**Causes.** Nothing bounded the sum of a switch's headrooms. A packet's count of hops saturates. A second end of time, `HORIZON`, assumed that no run gets that far, but `after` adds entries' lengths up. Only the engines caught an overflow of time.

**Fix.** A port that would hold 4 GiB, and a packet that has crossed 65,535 routers, meet a limit of the simulator. Both are checked in the run: to refuse every design that could get there would refuse most large switches on long links.
`HORIZON` is gone. An estimate's panics are caught as a handler's are, and its delays overflow as those of packets do. A queue of control packets counts in 64 bits.

**Tests.** In `narrow_fields.rs`: `a_queue_under_pfc_is_counted_in_full_or_meets_a_limit`, `a_path_is_counted_in_full_or_meets_a_limit`, `losses_are_mended_and_probes_are_read_until_the_one_end_of_time` and `a_design_bug_strikes_however_late_it_is_planted`.
In `estimates.rs`: `an_estimate_that_passes_the_end_of_time_says_that_it_has_met_a_limit`.

**What is left.** By reading, `Credits::total` wraps round if one link is owed 4 GiB, which takes four full buffers of the largest size. Adaptive routing reads it as that link's load.
