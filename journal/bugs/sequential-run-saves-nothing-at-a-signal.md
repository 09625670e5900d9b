# A sequential run saved nothing at a signal

**How it showed.** From the project's own records. SIGTERM or Ctrl-C ended `--sequential` at once, and hours of work were lost.

**Cause.** It caught no signal, and always began at zero.

**Fix.** It looks for a signal every 1,024 events, finishes that instant, and stores a checkpoint with a mark that says how it came about. The next sequential run resumes only from a checkpoint with that mark, so the reference still owes nothing to the parallel engine.
Rows are copied out of the sorter's scratch files at the signal. To store them all along would have doubled the writing of every run that gets none.

**Test.** `a_sequential_run_commits_its_work_at_a_signal_and_either_engine_resumes_from_there`.

**Cost.** A resumed reference has been through the model's serialisation once. `verify` has not. `--check-handlers` still catches no signal, since a check must see every event, and a sequential run takes no periodic checkpoints.
