# Large acknowledgements crowded data out

**Found by** an independent reading of the switch.

**How it showed.** By default, control packets take at most half of a busy link. With `transport.ack` as large as a full packet, a flow that should take 40 µs beside them took 220.

**Cause.** The default `control_weight` counted each control packet as one header.

**Fix.** It counts each as the larger of a header and an acknowledgement. By default those are equal.

**Test.** `acknowledgements_of_any_size_leave_data_half_of_a_link`.
