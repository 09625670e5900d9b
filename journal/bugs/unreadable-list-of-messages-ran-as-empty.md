# A list of messages of which no line was understood ran as an empty one

**Found by** an independent test of the readers. 0.2.0 had it too.

**How it showed.** JSON, a Markdown table or a login page, saved as `messages.csv`, ran with a warning and met a bound on its completion time.

**Cause.** Rows without numbers are passed over as titles, even if nothing follows them.

**Fix.** Titles with no heading or message below them are refused. The other kinds of table already refuse a file without rows.
A trace that is truly empty still runs with its warning, but its times and rates now meet no bound. An independent test found that this first left out Chakra.

**Tests.** `a_file_of_which_no_line_is_understood_is_no_empty_list_of_messages` and `an_empty_trace_meets_no_bound_on_a_time`. The find's own script failed before the fix.

**Cost.** None.
