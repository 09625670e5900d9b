# `cpu_s` counted some workers twice

**How it showed.** A run of 10.7 s on 32 cores reported 581 s of processor time. The machine had measured about 300.

**Cause.** By reading, the fix for [a worker that is killed after its result](worker-outlives-its-host.md) reaped those that had exited. They had reported their own time, and now counted among the host's past children too.

**Fix.** The host looks at how a worker has ended without reaping it.

**Test.** `fork::tests::a_worker_that_has_ended_is_not_reaped_by_a_look_at_it`, in the runtime's unit tests.

**Cost.** None.

**Checked independently.** The old build counted too much in 5 of 1,285 runs, and the new one in none. Workers that were killed or stopped in a run's last moments hung none of 193 runs.
With `--hosts` both builds counted too little, which was [another bug](cpu-time-left-out.md).
