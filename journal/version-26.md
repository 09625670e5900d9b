# The model's version 26

These fixes change some results, and so raised the version from 25. No kept result has Ethernet or a GOAL schedule.

| fix | what moves |
| --- | --- |
| [An overloaded link beside a job](bugs/overload-beside-a-job.md) | A stream beside a job may gain `saturated` or `not_steady`. No figure and no digest moves. |
| [Flows that are cut off](bugs/cut-off-flows-retry-for-long.md) | An Ethernet run in which a flow hears nothing for nine timeouts has fewer retransmissions, and its times and digest move. |
| [The order of GOAL's operations](bugs/goal-order-of-service.md) | A schedule with computations has more events and another digest. Its times move if a send waited for a nic while a computation began, or became ready at the same moment as one. |
