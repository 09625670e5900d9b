# N13: the completion time counted failed messages, and an endpoint's mean latency overflowed

**How it showed.** `completion_time_ps`, and the summary's "the last at", were the time of the last packet, even of a
message that failed. For the only receiver of a long backlog, `mean_message_latency_ps` was a fraction of the true mean.

**Cause.** One statistic served both as the completion time and as the end of the measuring window. An endpoint added
latencies up in 64 bits, and the sum saturated.

**Fix.** The completion time is that of the last whole message. The default window still lasts to the last packet, since
the accepted load counts packets. The sum has 128 bits.

**Test.** `outcomes::the_completion_time_is_that_of_the_last_whole_message` and
`measuring::an_endpoints_mean_latency_survives_a_long_backlog`, in the network suite.

**Cost.** `completion_time_ps` falls in runs whose last packet belongs to a failed message. An endpoint's state is a few
bytes larger.

**Checked independently.** 60 runs with faults agreed with their tables of messages. Then 28 runs whose sums of latencies pass 2⁶⁴ ps, with credits and Ethernet,
planes, scale-up switches, RPCs and faults: each endpoint's mean, and each entry's mean and completion time, agreed with that table. Nothing broke.
