# The model's version 23

These fixes change some results, and so raised the version from 22.

| fix | what moves |
| --- | --- |
| N2, short overloads | A stream that keeps a link busy while its messages get slower gains the warning `not_steady`. No figure moves. |
| N10, paths of 255 valleys | Such a run gains the warning `too_few_channels`, and its 256th class shares the 255th channel. |
