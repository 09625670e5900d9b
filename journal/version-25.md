# The model's version 25

One fix changes some results, and so raised the version from 24. It moves no figure and no digest.

The four kept results were run again with `--sequential` on `d960d15`, and are the same bytes. The rule was narrowed once more after that, towards version 24's.

| fix | what moves |
| --- | --- |
| [A small job beside an overloaded link](bugs/saturate-misses-a-few-flows.md) | A stream may gain `saturated` or `not_steady` if the jobs beside it could not take up 1% of the busiest link's time. |
