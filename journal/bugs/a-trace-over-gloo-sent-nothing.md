# A PyTorch trace over gloo sent nothing

**Found by** an independent test of traces.

**How it showed.** It ran with no messages and no warning.

**Cause.** The converter writes such calls as the host's computing, and only calls of NCCL were looked for.

**Fix.** A trace that calls any back end, or `c10d`, and has no node that communicates is refused. Calls over gloo, MPI or UCC beside kernels that do communicate get the warning about recorded waits.

**Test.** `a_trace_of_the_host_alone_is_refused_since_it_would_send_nothing`, and `a_call_over_gloo_beside_kernels_that_communicate_has_a_warning`.
