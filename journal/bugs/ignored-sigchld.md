# No parallel run worked if its parent ignored SIGCHLD

**How it showed.** Found by an independent check. Every start of workers failed with "No child processes".

**Cause.** That setting is inherited, and has the kernel reap all children.

**Fix.** The program resets it as it starts.

**Test.** `launch_commands::a_run_works_though_whoever_started_it_ignores_sigchld`.

**Cost.** None.
