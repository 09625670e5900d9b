# Greetings that can change nothing

**The problem.** With `[hello]`, every router greeted every neighbour for as long as the run lasted. In the main job that was 34.8 million events. They are only 1.6% of all,
but 96% of those after 250 µs, when the run waits for a few timeouts. In `bench/hyperx-hot-spots` they were 77% of the events after 500 µs. Each greeting also touches a port that is not in the cache.

A greeting on a link that has never been down is always heard, in time, and in order. So it changes nothing.

## The options

| | for | against |
| --- | --- | --- |
| Greet only on links that have a fault somewhere in the scenario | It is one test of a flag. | A what-if that adds a fault would have had other events from time zero, and so could use no checkpoint. |
| **Greet on a link from its first outage on** | What is sent at a time depends only on the faults up to that time, so what-ifs need no change. | A router must work out the last greeting that it would have heard. |
| Send none at all, and look the verdicts up | There are no events, even on bad links. | The protocol would no longer run, so a planted `stale-hello` would have nothing to break. |

The second was built. A router has no timer either, until its first fault. That timer is a planned event with a number of its own, so a what-if can move it without changing any other key.
A `stale-hello` is sent on all links, and its diagnostic still names the greeting that would have come before it.

**One rule had to change.** A greeting used to look at its port whenever the router had ever given up on any link. In the very picosecond of a repair, a greeting on a healthy link could so revive a port
just before the repair's own event did. Now only a greeting that ends a silence does. That is the same rule whether or not the others are sent.

## How it was checked

`hello.send_all = true` sends them all. A test runs every design both ways, with credits and with Ethernet, under outages that lose no greeting, outages that begin with one, and greetings that are slower than their period.
Every figure and table is the same, and so is the count of real events. Random scenarios take both ways, and their what-ifs equal their runs from zero.

## What it gains

It was not timed by itself on 32 cores. In a profile of the main job before the change, greetings fill the last 0.15 s before the end, and their handler has 0.7% of all time.
Together with [other, lesser gains](vectors-and-bits.md), the HyperX's events and mail fell from 303 core-seconds to 221. Its congested phase, which has few greetings, hardly changed, so most of that is theirs.
