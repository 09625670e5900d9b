# Slow runs under routings with waypoints

**Found by** comparisons of 0.2.2 with earlier releases. Nothing was changed.

| how it showed | what was found |
| --- | --- |
| With dead links under `valiant`, `hpcc` took 1.3 to 2.5 times as long as in 0.2.0. | It comes from [the longer R](lone-flows-left-their-links-idle.md): with the old one as `base_rtt`, five such cases gave the old times exactly. Each was 3 to 4 ms slower, or about one timeout of go-back-N. Only one was slower with all of four seeds. With `recovery = "selective"`, all five are within 3% of 0.2.0. |
| With dead links under `valiant`, `swift` took simulated seconds. | It did so only without `[hello]`, and in 0.2.0 too. Routers then keep sending to the dead links, which lose about half of all transmissions. Each timeout halves the window, down to a thousandth of a packet, and so to one packet in a thousand round trips. |
| Short `rccc` transfers under `ugal` took 11% longer. | Over 100 seeds, five allreduces of 128 KiB take 292 µs on average, and took 278. Both releases range from 260 to about 390. The cause of the 5% was not found. |
