# A `commit` line grew old while it waited for room

**How it showed.** Found by an independent test of commits. A host whose pipe was full for eight seconds then printed a commit below those of the others.

**Cause.** The lease was checked before a write that could block.

**Fix.** A host or a launcher waits for room first, and checks afterwards.

**Test.** `a_commit_line_that_has_waited_for_room_is_not_printed_after_later_ones`.

**Cost.** One `poll` for each such line.

The wait has no deadline. With one, the host would seem able to print, would never skip lines, and would hold up all commits. A process can still be stopped between its check and its write.
