# `saturate` missed a slow flow on lossy links

**How it showed.** Found by the independent check. With `links.loss` of 0.0001, one flow of 1,152 that its window holds to 0.25 was missed, and the answer was more than twice too high.

**Cause.** On such links the slowest message is only the one that had most timeouts, so the search went by p99.9. A flow with under a thousandth of the messages is above that.

**Fix.** It follows two more waits from run to run, and a load is too much if any of the three grows in proportion (`sweep/waits.rs`). One is the latency that a quarter of one source's worth of messages exceeds.
That is a fixed share, so losses make it level off. The other is how far the worst receiver's mean latency is above the usual one. Timeouts can't hide a flow from that, since all receivers have them. The case now gives 0.26.

**Test.** `nor_do_lossy_links_hide_that_flow`, in `crates/warpsim/tests/queue/studies.rs`.

**Measured.** Twelve searches with no slow flow, under credits, UET and RoCE, with 16 to 300 sources and losses of 0.0001 to 0.01, were made with and without the fix. Ten answers were the same, and two were one step lower.
The examples of the FIFO switch, the torus, the failing link and a small dragonfly have the answers that they had.

**Cost.** A load is more often run a second time. `probe.json` holds the waits. An overload that is spread over many receivers and under a thousandth of the messages shows only once its wait exceeds a timeout.
