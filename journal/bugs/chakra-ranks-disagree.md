# A Chakra trace hung, or ran as another job

**Found by** independent tests of traces.

**How it showed.** An all-to-all with another size at each rank ended `unfinished`, or halted as a design bug. Four files beside four of an older export ran as a job of eight.
A trace that had lost four of eight files ran with a warning.

**Cause.** Each rank chose the default algorithm by its own size. PyTorch's count of ranks was only an upper bound. An even share of the endpoints was excused.

**Fix.** An all-to-all has the algorithm of its largest member. Ranks are linked one by one, so a trace whose members disagree is linked a second time. Going by the first rank would have
saved that, but would let a rank with nothing to send choose for all. The count of ranks must be exact, and the excuse is gone.
Every other job chooses once for a group.

**Tests.** `an_all_to_all_of_uneven_sizes_has_the_algorithm_of_its_largest`, `the_group_of_all_ranks_tells_how_many_files_there_must_be` and
`a_trace_with_no_groups_that_lacks_its_last_files_is_refused`. All failed before the fix.

**Also found,** by a later test of traces: a graph took 1,010 or 2,010 µs by the order of its file, and was refused as a cycle if a stream's kernels were listed backwards. Nodes were numbered
by their places. They are now numbered by id, and only matched between ranks by place, as documented. Test: `ties_and_streams_go_by_the_nodes_ids_and_not_by_the_order_of_the_file`.

**Cost.** Such a trace takes twice as long to compile. A trace without metadata on a part of a network needs `endpoints = { count = N }`.

**Checked independently.** Chaining a stream by id only moved the false cycle, to a kernel that depends on a higher id. Streams now follow the dependencies first: `a_stream_keeps_to_its_kernels_dependencies_whatever_their_ids`.

**The refusal went too far.** It also stopped a trace of one file that only computes, which has no peers that could be missing. That runs again, and `a_what_if_notices_that_files_of_a_trace_have_come_or_gone` uses it to compare results once more, and not only refusals.
Four files of allreduces on eight endpoints, with no metadata, stay refused. One earlier test wants them to run, as a job of four. A later one wants them refused, as a job of eight that has lost four.
The files are of the same kind in both, so no program can satisfy the two. The refusal is kept, since the other choice gives a wrong answer, and it names the key that settles the doubt.
