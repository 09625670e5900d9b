# A launched run whose error came late was tried again for ever

**How it showed.** With a disk that was full only after 185 s of writing tables, a launcher started its host again without end. So it did with seven hosts
and an error after 25 s. It should give up once hosts have kept failing for 15 minutes with no commit between.

**Cause.** Three minutes of running wiped out a host's errors. And only a leader writes the result, so a few hosts took turns at failing, and
never made the majority that the launcher waited for.

**Fix.** Without a commit between, a host may fail five times after it seemed well again, which takes 15 minutes at least. The errors of one leader after
another are counted like a single host's, and end the launch by themselves. One host that keeps leading and failing counts only once.

**Test.** In `warpsim/src/launch`: `a_host_whose_error_always_comes_after_minutes_is_not_restarted_for_ever`,
`leaders_that_take_turns_at_failing_are_hopeless_after_a_quarter_of_an_hour_and_a_single_one_never` and
`a_launcher_gives_up_if_one_leader_after_another_keeps_failing_with_no_commit_between`. On real processes each case takes over 15 minutes, so those were run by hand.
Without the fix both were still going after 23 minutes. With it they ended with status 1 after 20 and 16.

**Cost.** One more reason for a launcher to exit with status 1. An error that takes an hour to come is met six times.

**Checked independently.** It held. A launch with `--checkpoint-every 1h` outlived 20 kills of its leader. By reading, one fault of ten minutes makes three relapses at most, and so ends no launch.
