# A run that was stopped, and launched on fewer machines, computed from zero

**How it showed.** It was a known issue. An independent test stopped a run on 16 machines, and launched it on 4.

**Cause.** Only the former machines had the checkpoint's files.

**Fix.** At a signal or at `--until`, hosts offer their files, and the launcher asks for one copy of each. If the next launch lacks any of those machines, three of its hosts fetch each file before they start. A host whose disk has no record of the checkpoint fetches its share in any case, and a run on the launcher's machine links the files.

**Test.** `stops::a_run_that_was_stopped_by_a_signal_resumes_on_other_machines` and `a_run_that_has_reached_until_…`, which fail with 0d4f9f07.

**Cost.** A stop sends the checkpoint and its rows through the logins, after the `preempted` line, and they take room in `DIR/launcher` until the next commit. That was not timed on a large run. Nothing is copied with a store or a shared folder.

**Not built.** The next launcher could have started the former machines as removed hosts. That is less code, but it logs in to machines that the user has taken off the list, and fails if they are gone. They are now [asked as well](former-machines-are-not-asked.md).

**The first fix fell short.** An independent test found the copy unused on cleaned disks, without `--hosts`, with a new `--store`, and when both hosts that were to fetch a file were down. Tests: `stops::a_stopped_run_resumes_on_…`.

**It also caused a bug.** The same test found that at `--until` the files held up the parts of `partial.json`, so that over a slow link there was none. Now the launcher publishes before it asks for any file:
`stops::the_partial_result_is_published_before_the_checkpoint_is_gathered`. It also asks another host for a file whose sender is lost or can't read it,
and hosts prune nothing for 10 s after a signal, since a distant launcher's order to stop came too late. That alone was not enough, so a host that has pruned the checkpoint offers the next. Those have no test here yet.
