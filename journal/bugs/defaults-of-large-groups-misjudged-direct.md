# Defaults of large groups misjudged `direct`

[A library's rules](../library.md) have replaced the estimates that chose default algorithms.

**Found by** a comparison of defaults with named algorithms on 1,369 random trees of 136 to 256 ranks, and on 3,000 of up to 32 endpoints.

**How it showed.** Six defaults of the large groups took over 1.5 times as long as `direct`, such as a reduce-scatter of 167 B on a 4:1 taper. Others took `direct`, with 32 times the messages, where it was slower.

**Cause.** The estimate had acknowledgements share a taper with all data that had not crossed it. But what already waits in the routers is ahead of them. And the margin of 15% was less than the estimate's error: one estimate of `direct` in twenty was a fifth too low.

**Fix.** In a collective's last step, acknowledgements only delay what has not left the NICs. Above 128 ranks, `direct` must be 25% quicker.

| tried | outcome |
| --- | --- |
| A margin of over 1.3 alone | More breaches: estimated gains of 1.31 were real ones of 1.58. |
| The new rule for acknowledgements in every step | No fewer breaches, and small allreduces were estimated a quarter too low. |
| **That rule in the last step** | The worst of the large groups falls from 1.56 to 1.24 times the best. Of the small ones, 5 are quicker and 2 slower, by up to 1.25 times. |
| **With a margin of 1.25** | `direct` is taken in about 1,113 cases and not 1,145, and none that goes without it loses over 1.24 times. Before both changes it was 1,098. |
| With a margin of 1.5 | 994 cases, and a loss of 1.47 times, which leaves no room for other fabrics. |

**Tests.** `the_default_knows_that_acknowledgements_do_not_pass_what_waits_at_a_taper` and `a_large_group_does_not_take_direct_for_a_gain_within_the_estimates_error`.

**Cost.** The margin makes ten of the large groups slower, by up to 1.22 times.

## Not fixed

These are costs of [the estimate that plays each algorithm](defaults-went-by-crude-formulas.md).

- **Some defaults are slower than in 0.2.0.** Of the 3,000 small cases, 22 were over 10% slower in 0.2.2, by up to 1.32 times, and 438 were quicker. In most the two estimates lie within 15% of each other, and no common cause was found.
  The expected failure is `the_default_reduce_of_a_middling_vector_on_rails_is_within_the_margin_of_the_best`.
- **A tiny allreduce still takes `direct`.** For 8 B among 1,024 ranks the earlier default takes 1.74 times as long, so no margin can both avoid `direct` and keep the law. It needs a new algorithm.
  The expected failure is `the_default_allreduce_of_a_few_bytes_has_few_messages`.
- **Choosing takes seconds for 100,000 ranks.** About nine tenths of that go to the three trees, whose every message is played, and the profile has no hot spot. A sample of a tree would move defaults, and was not tried. No test shows it.
