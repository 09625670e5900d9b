# A worker that a debugger had stopped hung a lone host in silence

**How it showed.** Found by an independent check. After `PTRACE_ATTACH` to a worker, a run on one host printed nothing for 30 s. After `SIGSTOP` it recovers in 1 s.

**Cause.** The watchdog knew only the state `T`, and such a process has the state `t`.

**Fix.** Both count as stopped. A debugger may also keep the worker's death from its host, so a thread of its own waits for a worker that is traced.

**Test.** `a_lone_host_replaces_a_worker_that_a_debugger_has_stopped`, which needs root.

**Cost.** To debug a worker, raise `--pause-limit`, or use `--sequential`.

**Likewise for etcd.** Found by an independent check. A member that a debugger held could not be reaped, so its host never started another. It is now left to a thread of its own after 5 s. The test is `so_is_one_that_a_debugger_keeps_from_being_reaped`, which needs root.

**A worker that waits for a disk** is named after 5 s. It can't be killed in that state, so the host waits. Test: `a_lone_host_names_a_worker_that_waits_for_a_disk`.
