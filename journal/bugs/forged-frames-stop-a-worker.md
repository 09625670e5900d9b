# Forged frames can make a worker panic at a checkpoint (open)

**How it showed.** Found by the fuzzer of frames. After a series of mutated frames, a worker stops with "a cut was taken with events uncommitted", where other malformed frames are refused with an error.

**Cause.** Not fully known. Four steps before the checkpoint's time were still open, so the reports that the worker was sent contradict its own state. Only a host that has the run's secret can send frames,
and no real run has shown this. The assertion keeps the checkpoint from being written.

**Fix.** None was tried.

**Test.** `scripts/fuzz replay frames fuzz/open/cut-with-open-steps` shows it. The suites have none, since they do not build the fuzzers.
