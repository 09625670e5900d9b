# H10: a slow start was blamed on the model

**How it showed.** On a busy machine, 800 workers ended the run with "the model's `build` waits", and there was no retry.

**Cause.** The host took a template that had slept for 10 s for a blocked `build`. But it also sleeps after `build` has
returned, while its helpers fork the workers, and while threads of `build` wait for a core.

**Fix.** The template says when the model is built, and is not blamed after that. Before, it is blamed only if all of its
threads are asleep. One that is stopped is still replaced at any time.

**Test.** `runtime/src/pool/fork.rs`: `a_template_that_waits_is_blamed_only_until_it_has_built_the_model`. It tests the watchdog
alone, since no test can starve a helper for 10 s and stay reliable.

**Cost.** One byte from the template to its host.

**Checked independently.** The script holds, and the test fails if a built template is blamed.
