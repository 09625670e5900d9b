# The model's version 26

These fixes change some results, and so raised the version from 25. No kept result has a GOAL schedule.

| fix | what moves |
| --- | --- |
| [An overloaded link beside a job](bugs/overload-beside-a-job.md) | A stream beside a job may gain `saturated` or `not_steady`. No figure and no digest moves. |
| [The order of GOAL's operations](bugs/goal-order-of-service.md) | A schedule with computations has more events and another digest. Its times move if a send waited for a nic while a computation began, or became ready at the same moment as one. |
