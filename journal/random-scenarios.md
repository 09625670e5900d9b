# Random scenarios

## The problem

The kernel's seeded test uses a model of its own, and the network model's tests use scenarios that someone thought of. Nothing in the tests tried the real model's combinations
through the real program. Work on speed also needs to know that packets still do what they did, when the digest and the count of events are free to change.

## What it does

A seed makes a scenario of up to 64 endpoints: any topology, routing, queueing, transport and traffic, traces, losses, hellos, faults, design bugs and outputs. Half of its times are round numbers, so
that events tie. `crates/warpsim/tests/random` then runs the program.

- **Parallel equals sequential.** The exit status, the result or diagnostic, the summary and every table are compared byte for byte. Workers, optimism, memory, delays and checkpoints vary. Some
  runs stop at `--until`, or are killed at a commit, and resume with other flags. One in twenty has several hosts.
- **Conservation.** Every packet and message is accounted for, the tables add up to the result, and no utilisation exceeds 1. The generator knows how many messages each entry sends, and whether
  anything in the scenario could explain a drop, a deadlock, an unfinished job or exit status 3.
- **An idle network** (`idle.rs`). On the seed's design, a lone message takes exactly its `idle_latency_ps`, a lone flow takes the same time however the endpoints are numbered, and a light load is not `saturated`.
- **Endings** (`endings.rs`). A million real events do not pass with nothing delivered or given up, senders that get nothing through soon stop, and the run ends within the stated time.
  A fabric that loses nothing sends nothing twice without a warning. [The campaign](campaigns-of-the-first-release.md#random-scenarios) has what these found, and what they allow.
- **Another build**, on request: the same delivery time for each message, the same histograms, and the same bytes on each link.

```sh
cargo test -p warpsim --test random                            # 400 seeds: 30 s on 24 shared cores
WARPSIM_SEEDS=400..10000 cargo test -p warpsim --test random   # more; 17..18 repeats one
WARPSIM_OTHER_BUILD=/path/to/warpsim cargo test -p warpsim --test random another_build -- --ignored --nocapture
```

The generator is written by hand. Drawing values from the schema would cover new keys by itself, but most such scenarios are refused or never end, and it could not predict a count of messages.
Instead a test fails while the schema has a key or a kind that is never generated. There is no shrinking: scenarios are small, and a failed seed's folder is kept with its commands.

## Can it fail?

| planted bug | the first seed to catch it |
| --- | --- |
| an RPC server's `serving_until` is left out of saved state | 23, and 8 of the 400 in all |
| a packet with no path is dropped without being counted | 14 |
| `two-choices` breaks ties the other way (against 47b31c8) | 8 |
| N2: full wires are taken for queues | 8 |
| N4: every Ethernet NIC goes by endpoint 0's link | 420 |
| N7: the idle latency omits the wait before a faster link | 52 |
| E2: timers are set for the whole timeout | 405 |
| E3: a sender never gives a message up | 56 |

## What it found

Seeds 0 to 6,399 were run, on a shared machine and over three commits. No parallel run differed from its sequential one. Nor did any differ from 47b31c8, apart from about one in fourteen that can't be
compared, for a key that it lacks or a graph whose endpoints it renumbers. About half end `completed`, a fifth `unfinished`, a sixth `lossy`, a tenth with a design bug and one in a hundred `deadlocked`.

- Seed 5142: `accepted_load` was 1.104. A packet counts whole where its last bit arrives, so a window a few packets long holds more than fits. The figure is now capped at 1. Counting only
  the bits inside the window would have moved every windowed figure a little. The time series' column is not capped, so that its intervals still add up.
- Seeds 2422, 2932 and 3988: a trace was `unfinished` in a network that lost nothing, and the result blamed the network. The acknowledgement had come after the sender's last retry. That is lawful, so the check was wrong
  too; the text now names `transport.max_retries`.
- Seed 2692 was taken for a hang. It has links of no length between four hosts and `--optimism none`, and committed about 400 events a second on an overloaded machine; 47b31c8 is as slow. A hang is now a
  run that gets no further for 150 s, where it was one that took 300 s in all.
