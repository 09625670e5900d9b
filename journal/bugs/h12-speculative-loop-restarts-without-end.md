# H12: a handler that loops on speculation restarted the run again and again

**How it showed.** A run of half a second restarted hundreds of times, and waited for `--handler-limit` each time.

**Cause.** After a handler had run away, speculation was held off only until 1 ps after its event.

**Fix.** That is still so the first time. The second holds it off until 4 times the event's time, the third until 16 times,
and so on, so a leader meets nine such restarts at most. A handler is blamed only when it runs away in the epoch that runs
its picosecond alone and in order, as was meant before.

**Test.** `warpsim/tests/kernel/overtaking.rs`: `a_handler_that_keeps_running_away_on_speculation_costs_only_a_few_restarts`.

**Cost.** Such a model runs for long stretches without speculation, and no work is moved between hosts during them. A new leader
begins the count again.

**Checked independently.** The script holds. By reading, a real runaway during a long caution is still blamed within three epochs.
