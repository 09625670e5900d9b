# A RoCE flow over several planes took a time that went by its sender's number

**How it showed.** The random scenarios' oracle failed at seed 3,321,372. On one idle switch with three planes, a sprayed flow took 0.8 ms from endpoint 0 and 1.5 ms
from endpoint 1. It now takes 0.11 ms from either.

**Cause.** A packet left on each plane in the same picosecond, so they arrived in a tie, and go-back-N dropped those that won it out of turn. How often they did
depended on the sender's first plane, which is by its number. The oracle had let such differences pass as chance.

**Fix.** Such a sender starts no two packets in the same picosecond, as with credit routers.

**Test.** `a_roce_flow_over_idle_planes_arrives_in_order_whichever_endpoint_sends_it`, in the network suite.

**Cost.** Runs of `roce` that spray over planes change, and their senders are woken more often. Under `uet`, which takes packets in any order, such ties stay,
and moved a lone flow's time by up to 3% in 400 seeds.

**Checked independently.** 32 floods, exchanges and streams over 2 to 8 planes, with pauses, loss and a dead link, all ended, and gave the sequential result in parallel. Nothing broke.
The oracle's last resort, for ranges that don't overlap, is a run on links whose rates are out of step. It lets pass a difference that needs rates in step. It does not hide this bug: on such links a flow took 30.1 or 28.6 µs before the fix, and takes 8.9 µs now.
