# A RoCE flow over several planes took a time that went by its sender's number

**How it showed.** The random scenarios' oracle failed at seed 3,321,372. On one idle switch with three planes, a sprayed flow took 0.8 ms from endpoint 0 and 1.5 ms
from endpoint 1. It now takes 0.11 ms from either.

**Cause.** A packet left on each plane in the same picosecond, so they arrived in a tie, and go-back-N dropped those that won it out of turn. How often they did
depended on the sender's first plane, which is by its number. The oracle had let such differences pass as chance.

**Fix.** Such a sender starts no two packets in the same picosecond, as with credit routers.

**Test.** `a_roce_flow_over_idle_planes_arrives_in_order_whichever_endpoint_sends_it`, in the network suite.

**Cost.** Runs of `roce` that spray over planes change, and their senders are woken more often. Under `uet`, which takes packets in any order, such ties stay,
and moved a lone flow's time by up to 3% in 400 seeds.
