# Congestion never lengthened a Chakra send

**Found by** [a comparison with ASTRA-sim's source](../chakra.md). A computation that waited for a send began as early behind a flood as on an idle link.

**Cause.** A send's time was worked out before the run, from its link's rate. The fix was thought to need word from every kind of NIC that a message has left.
But ASTRA-sim does not end a send then. Its analytical backend ends it on arrival, whether or not the receive has started (`CommonNetworkApi.cc` at `1d2292ef`), and its ns-3 backend when the queue pair finishes.

**Fix.** The receiver confirms each message as it arrives, which takes the latency of an idle path and no bandwidth. That works under any transport, and through scale-up switches. The timing of flows by planes is gone.
A first version confirmed after the layout's least delay, which depends on links that the message never takes.

**Tests.** `a_chakra_send_takes_twice_as_long_behind_as_many_bytes_of_other_traffic`, which was an expected failure. `a_send_finishes_when_its_message_has_arrived` had the old rule's exact times, and has the new one's.

**Cost.** On an idle network a send lasts a round trip longer. A lost message leaves its sender waiting too. A trace can have two billion steps and not four.

## Not fixed: waits that a PyTorch trace lacks

Those are not in the file, so they would have to be guessed from recorded times. That is a new feature, and was not tried.
It also needs data. Chakra's converter, read at `9eed4e3`, writes no `start_time_micros`. The waits that its linker does find become `data_deps`, which are obeyed.
The expected failure is `a_kernel_that_began_as_another_streams_collective_ended_waits_for_it`.
