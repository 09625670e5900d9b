# Q1: an Ethernet frame counted only 255 hops

**How it showed.** On a line of 300 switches, `mean_hops` was 255.

**Cause.** The count was one byte, and saturated.

**Fix.** It has two bytes, as a credit router's packet does. The frame gives up its alignment, so an event is still 36
bytes.

**Test.** `ethernet_figures::a_frame_counts_all_its_hops`, in the network suite.

**Cost.** The digest of every Ethernet run changes, since it reads the frame's bytes. A frame's fields are read
unaligned; the effect on speed was not measured.

**Checked independently.** It held.
