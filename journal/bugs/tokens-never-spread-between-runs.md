# Tokens never spread between the runs of one server

**Found by** an independent test of placing. With 16 ranks dealt to two servers in turn, the scale-up switches carried half the bytes, and the experts' exchange was a quarter quicker than with the ranks in order.

**Cause.** The runs of a server shared the tokens that cross to it, but those then spread only within a run, and a run of one rank has nobody to spread to.

**Fix.** Each rank of a group's part of a server passes on an equal share of all that the part's other ranks need. What is for another run goes in its message to that run, in the all-to-all along the rails. So no message is added.

**Limit.** That message goes to one rank of the run. Under skew, the ranks of a run so receive equal amounts from other runs, whatever their own loads.

**Test.** `tokens_spread_in_their_servers_however_the_ranks_are_placed`.
