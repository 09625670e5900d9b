# The order of paired passes turned on a picosecond

**Found by** an independent test of training's figures. With full sharding, paired passes and skewed experts, 8.5 s of a step of 53.1 s were booked as exposed on a network that took microseconds.

**Cause.** A lane that waits for a collective leaves the processor to the other. But the last rank to come to a direct all-to-all finds all its messages there, so it ended at once and the lane kept the processor.
The busiest rank thus computed the output layer before a step of the other lane, and the rest after it, and each waited for the other.

**Fix.** When the first lane begins a collective, the second does what it can before the first goes on, however soon that ends. The step takes 44.6 s, with 0.1 ms exposed. The ideal run goes by the same rule.

**What failed.** Letting collectives end last among the events of their time in the ideal run, and adding the less busy ranks to it, changed nothing: the run itself was at fault.

**Test.** `a_network_that_takes_next_to_no_time_exposes_next_to_nothing`.

**The first fix hung jobs,** as an independent test found. The first lane gave way even where the passes are not paired, and the second was not tried again once the first had ended. So `dualpipe` with no vocabulary and no overlap of experts
could wait for ever, or have its bubble booked as exposed. Only paired lanes give way now, and each is tried after the other. The test is `a_job_ends_under_any_schedule_overlap_and_skew_and_keeps_its_bubble`.

**Still open.** With full sharding, a straggler, and `context` and `expert` in `overlap`, 7% of a step is exposed on a network that takes no time, and the step is 8% longer than in 0.3.0.
