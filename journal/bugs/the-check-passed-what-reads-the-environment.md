# `--check-handlers` passed a handler that reads the environment

**Found by** a reading of the documents, which listed it as a limit.

**How it showed.** A call that goes by an environment variable passed the check, though another host may have another value.

**Cause.** The witness, which repeats each call in other processes, had the run's environment.

**Fix.** It empties its environment once it has built the model.

**Test.** `a_call_that_goes_by_the_environment_is_named`, in `crates/warpsim/tests/kernel/isolation.rs`. It failed with the fix undone.

**Cost.** A model whose handlers go by a variable that is set now fails the check. It still runs.

**What is left.** The check names a call that does something else, and so can't name one whose input is the same throughout its one machine: a file, the platform's `ln`, or a variable that is not set there.
`a_handler_that_goes_by_its_machine_is_named` is expected to fail. Neither of these was tried:

- To name each call that reads such an input would accuse sound models, such as one that prints if a variable is set, or fills a cache from one of its scenario's files.
- To vary each input needs the values that other machines have. For `ln` and its like, the program could replace the C library's symbols and nudge their results in the witness, but every run would then go through those.

For a shared counter, and for the general case, see [why no finite check can be complete](w12-shared-state-passes-the-check.md). `warpsim verify` compares the run that was really made.
