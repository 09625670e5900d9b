# D: statements that were not true

**How it showed.** Documents said more than the code and the data bore out.

**Cause.** The code moved on, and figures lost their conditions as they were copied into summaries.

**Fix.**

| document | what it says now |
| --- | --- |
| [The fault campaigns](../campaigns-of-the-first-release.md) | Both faults that it had as open are mended, and it names the build of each campaign. |
| [The promises](../../docs/promises.md) | Developers who knew the source have changed the checks since they were first written. |
| [What-ifs](../../docs/what-if.md) | Two checkpoints are kept. |
| The README and [the comparison](../../docs/comparison.md) | Accuracy is given for the fitted cases and for others. There is no data on Merlin's latencies. The speeds are of a build with no Ethernet switch, and BookSim's 2% holds up to half of saturation. |

[The advice for PyTorch's traces](d-advice-for-pytorch-traces.md) was a bug of the program.

**Test.** None, since only prose changed.

**Cost.** None.

**Checked independently.** Each item was read against the documents as they are.
