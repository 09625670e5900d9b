# Under `rccc`, 50,000 messages that were sent together failed though nothing was dropped

**How it showed.** Two endpoints on one switch each sent the other 50,000 messages of 3 kB together. No packet was dropped or trimmed, yet 30% of the messages
failed, and the run was `lossy`. With 20,000 all arrived.

**Cause.** Each flow that waits for a grant sends a request in every timeout, and by [E1](e1-rccc-never-ends.md) backs off only once one is answered. So many flows
ask faster than the link can carry, and the answers came later than all the retries.

**Fix.** A flow takes its request for answered if any request of its NIC has been answered since. It then backs off, and is not given up.

**Test.** `ethernet_nics::so_do_the_messages_of_a_sender_whose_requests_fill_its_own_link`, in the network suite. Without the fix 5,664 of its 10,000 messages fail.

**Cost.** A flow that waits for a grant from a dead receiver is given up later if other flows of its NIC keep waiting for live ones. A lost request may be repeated later too.
A NIC's state has one more time. Each waiting flow's timer still goes off regularly, so the events of such a burst grow with the square of its messages.
Sending no request while the NIC's own link has a timeout's backlog was tried first, and messages still failed, probably since the answers queue at the receiver.
