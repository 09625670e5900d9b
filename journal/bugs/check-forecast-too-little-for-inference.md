# `check` forecast far too little for inference and all-to-alls

**Found by** a comparison of forecasts with runs.

**Cause.** It counted no computations, and one event for a message through shared scale-up ports, which has four. It took the packets of an all-to-all to be acknowledged together.
On a single switch it left out what events cost that are far apart.

**Fix.** All are counted. These are the run's figures over the forecast, from single runs on a busy machine:

| | events before | after | time before | after |
| --- | --- | --- | --- | --- |
| `examples/inference.toml` | 2.57 | 0.93 | 45 | 2.5 |
| the same without servers | 1.19 | 1.15 | 10 | 1.0 |
| an all-to-all of 64 KiB on `examples/ethernet.toml` | 1.74 | 1.16 | 6.5 | 4.2 |

**Tests.** `the_events_of_an_inference_job_are_forecast_to_within_a_half`, `the_events_of_an_all_to_all_on_ethernet_are_forecast_to_within_a_quarter`, and the test of forecasts in the kernel suite's `messages.rs`.

**Cost.** None.

**What is left.** An event still costs several times its forecast with very many connections, FIFO routers or flits.
