# The model's version 25

One fix changes some results, and so raised the version from 24. It moves no figure and no digest.

| fix | what moves |
| --- | --- |
| [A small job beside an overloaded link](bugs/saturate-misses-a-few-flows.md) | A stream may gain `saturated` or `not_steady` if the jobs beside it could not take up 1% of the busiest link's time. |
