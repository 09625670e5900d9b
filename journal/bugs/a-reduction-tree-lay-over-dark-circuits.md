# A reduction's tree lay over dark circuits

**Found by** an independent test of the network model.

**How it showed.** On a lit ring of six switches, an `in-network` allreduce delivered nothing.

**Cause.** The tree was planned on the topology, which has every link that could be lit.

**Fix.** A tree takes the links that join its group for longest from its entry's start on, and goes round dark ones. Where circuits cut the group in two, it waits, and `gave_up` names the dark link.

**Test.** `a_reduction_keeps_to_links_that_stay_lit`.

**What an independent test found in the first fix.**

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A change of circuits at 1 s made a reduction of microseconds seven times as slow. | The tree was to last for ever. | It need only last until all traffic would be over if each packet went alone. | `circuits_that_change_long_after_the_traffic_leave_a_reduction_its_direct_links` |
| A job was refused for a change that came while it computed, after its last reduction. | The refusal went by the entry's earliest end, which says nothing sure. | Nothing is refused. A tree that goes dark in use leaves the job `unfinished`, as after a fault. | `circuits_may_move_while_a_job_computes_after_its_last_reduction` |
| `check` took ten times as long with 512 groups. | Each group listed all circuits anew. | They share the list. | none, since it is only time |
