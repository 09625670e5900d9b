# `trace` took the name of a Chakra trace's file of groups

**Found by** an independent test of traces.

**How it showed.** After `warpsim trace RUN` beside `trace.0.et`, the scenario was refused with status 2.

**Cause.** The default output, `trace.json`, is the name that such a trace's groups are read from.

**Fix.** `trace` refuses to write `NAME.json` beside `NAME.0.et`, and asks for another `--out`. Passing over the file when reading would not do, since a job holds every file that it has read.

**Test.** `no_trace_takes_the_name_of_a_chakra_traces_file_of_groups`.
