# A token crossed to one rack several times

**Found by** an independent test of designs.

**How it showed.** With expert groups of 64 in racks of 72, a token crossed the fabric 1.67 times for 0.72.

**Cause.** The greatest common divisor of all groups' parts was taken for the size of a server.

**Fix.** The runs of one real server share what crosses to it.

**Test.** `a_token_crosses_once_to_each_server_however_unequal_its_groups_parts`.
