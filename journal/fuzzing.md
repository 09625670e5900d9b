# Fuzzing, strangers and the ends of time

Bad input must give an error: never a panic, a hang or a huge allocation. `scripts/fuzz` runs the fuzzers in
`fuzz/targets` for ten minutes. It needs only stable Rust and a C++ compiler, for libFuzzer.

## Design

- **Seeds are made by code**, from a small network that is really run, so they keep up with the formats. Only the
  scenarios' are text.
- **Get past the gate.** The store's fuzzer repairs each file's checksum, and the link's speaks inside TLS, on a real
  socket. Otherwise they would test BLAKE3 and rustls.
- **Extreme numbers.** Random bytes seldom leave a scenario valid, so its fuzzer mostly swaps one number for a power of two,
  a digit or a NaN. Overflow checks are on, and a sound design that halts is a failure too.
- **An allocator that refuses 512 MiB.** libFuzzer's own limit needs a sanitizer, and silently does nothing without one.
- **Hosts are trusted not to lie.** Their garbage must not crash a peer. A well-formed lie, such as a false GVT report, is
  kept out by TLS alone.

## What was found

| bug | cause | found by | regression test |
| --- | --- | --- | --- |
| A batch could panic a worker: an event that does not decode, lies below the horizon or is for no LP, or an anti-message for no event. | Only the framing was checked; the rest was asserted. `Malformed` now says which it was. | `batches` (the first), then reading | `engine/tests/malformed.rs` |
| A shard with counts near 2⁶⁴ panicked its worker, where overflow is checked. | The model adds up the shards' statistics, and trusts them. A panic during loading now means that the shard is damaged. | `shards` | `engine/tests/malformed.rs` |
| A host began work on a plan that left it out, or that named hosts which do not exist. | Whatever decoded was obeyed. Such letters are now dropped. | `letters` | `recovery/src/vetting.rs` |
| A model with a seam of infinite lookahead was never checkpointed. | A cut goes one lookahead past GVT, which was the end of time. Such seams now count as the longest finite one. | a test of the known gap | `engine/tests/extremes.rs` |
| A graph file of five lines took over 512 MiB. | Every number below the highest is a router. Above 65,536 routers, a file with fewer bytes than routers is now refused. | `scenario` | `network/graphs.rs` |
| `--set` with a key of 30,000 parts used up 4 GB. | Keys had no limit. They now have 32 parts at most. | by hand | `kernel/bad_input.rs` |
| `/dev/zero` as a scenario, a graph or a hosts file was read until memory ran out. | Devices were read like files. Pipes still are. | by hand | `kernel/bad_input.rs` |
| Under a flood of idle connections, a recovery took 6.1 s. It now takes 0.4 s. | With 2,048 handshakes waiting, the host slept after each `accept`, so peers queued in the kernel behind the flood. | reading | `links/tests/links.rs` covers the path, but does not time it |

The flood aimed 2,500 connections a second at each of two hosts out of three; each figure is one trial, on a noisy machine.

Two wrong guesses. Times near 2⁶⁴ were already right: a run may end in the last picosecond, is cut and resumed near it, and
halts as the reference does if an event would fall past it. And a checkpoint file that claims to unpack to 4 GiB is already refused
by `lz4_flex`, so a check written for that was dropped.

## Strangers

`cluster/strangers.rs` finds every port on which a real run listens, etcd's included. None answers another secret, no certificate
or plain text, while each answers the same question from a member. With 300 idle connections, 20 slow drips and garbage at each port, the
run commits, recovers from a killed worker and gives the sequential result. One machine listens on loopback or not at all. Secrets
and keys are in owner-only files, and on no command line.

## What ran clean

Each fuzzer ran for ten minutes of wall time after its last fix. The machine was heavily overloaded, so most had well under a core.

| | inputs or seeds | the code that it reads, as at |
| --- | --- | --- |
| `scenario` | 332,610 | 455d02e |
| `hosts` | 1,624,743 | dce803e |
| `batches` / `frames` | 756,156 / 15,960,534 | dce803e |
| `link` / `letters` | 191,391 / 19,703,614 | 499cd82 |
| `store` / `shards` | 446,231 / 2,850,144 | dce803e |
| the kernel's simulation test | seeds 0 to 999,999 | 499cd82 |
| all ten fuzzers again, after the work on speed: ten minutes each | 172,026 (`link`) to 16,365,872 (`frames`) | f99f91f |
| the kernel's simulation test again | seeds 0 to 999,999 | f99f91f |
| the recovery protocol's | seeds 0 to 149,999 / to 399,999 / to 999,999 | dce803e / 499cd82 / 99ffd1b |
| the recovery protocol's again, with and without moves of work | seeds 0 to 999,999 | 594473a |

## Again, with Ethernet, classes and what-ifs in the tree

The fuzzers had not been run for a while, and two minutes of each found three things.

| what | cause | now |
| --- | --- | --- |
| `link` did not start. | Its one seed that is written by hand had fallen behind the format of messages. `scripts/test` only compiles the fuzzers, so nobody saw that. | The seed is renewed. |
| A leader looped until memory ran out (`messages`). | A garbled status offered an etcd member for another host. That member was never seen to run, so the leader proposed one etcd after another. No sound host sends such a status. | It is dropped. The test is in `recovery/src/message.rs`. |
| A HyperX of 500 million ports ran into the limit of 30 s (`scenario`). | Its links were counted for the inventory before it was refused for its size. Every host and every run did that count. | Only `check` counts them, after the test of memory. That input takes 15 ms. |

The scenario fuzzer also had no seed with an Ethernet switch, priority classes, a Clos, servers, collectives or training. With such seeds, 245,000 inputs found nothing.

Then each ran for four minutes on b2edf60, from the corpus of those earlier runs, on a machine that was heavily overloaded. None found anything.

| fuzzer | inputs | fuzzer | inputs |
| --- | --- | --- | --- |
| `batches` | 858,440 | `messages` | 3,391,496 |
| `codec` | 4,421,672 | `scenario` | 18,420 |
| `frames` | 1,044,932 | `shards` | 599,127 |
| `hosts` | 1,726,692 | `store` | 163,640 |
| `link` | 76,040 | `traces` | 509,753 |

## After the fixes

Ten minutes of each found two things.

- `frames`: [an impossible event that comes twice](bugs/event-that-comes-twice.md), which no sound host sends.
- `scenario` ran into its limit of 30 s on an Ethernet dragonfly with four groups of 8,192 routers. That is no hang, but 134 million links.
  `check` ends, and rightly refuses its buffers, after 88 s; d49f008 took 6.6 s. The time goes to [the search for the longest path](bugs/n6-base-round-trip.md), and is recorded as a cost of that fix.
  The fuzzer's limit stays, so it may find such a network again.

## What is not reached

- Cuts are no finer than the lookahead. A model whose seams are finite, but longer than its whole run, has no checkpoint.
- Scenarios of more than 1 MiB of state are built but not run, and the others run for 3,000 events.
- An RPC server that would send over 2³² packets halts the run with a diagnostic, and is not refused beforehand. The fuzzer
  flagged that at first, and now accepts it.
- Shards and batches are not followed to a commit. A checksum, and not a check of meaning, guards the states inside them.
- etcd's own ports were tried with hundreds of strangers, not with a flood.
- No fuzzer converts a checkpoint for `--from`.
- `scripts/test` checks that the fuzzers compile, but does not run them.
