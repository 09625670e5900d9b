# Events on the wire, and where a round's time goes

[Workers' own sockets](own-sockets.md) have replaced its gateways, and packets and credits now travel in [parcels](parcels.md).

**The problem.** The main job sends about 480 million events between hosts. As serde varints they took 25 bytes each, crossed two hops, and
cost a branch for every byte at both ends, even between two workers of one machine, where bytes are cheap.

## The timeline

Gateways were made to log each step of each round. On 100 eight-core VMs, in the run that was logged everywhere (after the change below):

| | rounds | a typical host's work | waiting for its row | for its column | in all |
| --- | --- | --- | --- | --- | --- |
| launch to the first round | | | | | 0.1 to 0.3 s |
| uniform traffic, to 205 µs | 410 | 3.3 ms | 4.5 ms | 7.8 ms | 6.9 s |
| the thin tail | 364 | 0.6 ms | 2.2 ms | 2.7 ms | 2.6 s |
| gathering, adding up, writing tables | | | | | 0.1 + 0.2 + 0.25 s |

**A round goes at the pace of the slowest VM.** One of the 100 had 26 s of processor time stolen by its neighbours in that 10 s run, and its
work took 10.5 ms a round. Its row waited 11 ms for it and then not at all for their columns, and everyone else waited for that row. In the
tail a hop takes about 2.5 ms, with frames of a kilobyte. The same code on the same VMs varies by a quarter from one minute to the next.

## Two forms in place of one

- **Within a host,** an event is a few words of fixed width, which a model may pack by hand (`Event::pack`): 24 bytes for a credit and 48
  for a packet. On the 19,000-node dragonfly with 8 workers, taking events in fell from 12.5 to 8.7 ns an event (one run each, on a busy machine).
- **Between hosts,** the gateway treats a frame's entries as tables of words, and sends only the bits that vary down each column. That needs
  no knowledge of the model, and no state on a link. The main job on 100 VMs went from 24.6 GB to 12.0 GB, checkpoints included.

It costs the gateways about 110 ns an event, over both hops. Two other designs were estimated and not built. Entries that each sender packs
bit by bit would take 17 bytes where this takes 12. A table for each pair of hosts would let relays copy without decoding, but its
headings would outweigh its rows in the tail, and with hundreds of hosts.

## What else was tried

Single runs on 100 VMs, in this order, with the median round in the uniform traffic and in the tail. Only large differences mean anything.

| | wall | rounds, ms | core-seconds |
| --- | --- | --- | --- |
| the new forms | 12.5 s | 17.7, 6.8 | 1,984 |
| and whole groups for workers, so that 3 or 4 of 8 are idle | 10.0 s | 14.8, 7.8 | 1,426 |
| that, with workers that stay awake for 20 ms | 9.3 s | 14.3, 5.9 | 1,451 |
| that, with workers that sleep at once, and one thread for the links | 8.5 s | 12.3, 6.2 | 899 |
| the old code | 17.4 s | 24.1, 10.1 | 1,787 |
| sleeping at once, with Reno for BBR | 10.6 s | 16.1, 6.4 | 899 |
| Reno, and awake for 200 µs | 9.8 s | 12.1, 8.5 | 1,389 |
| Reno, sleeping, and frames sent at 24 KiB without waiting for the report | 11.5 s | 16.3, 8.6 | 950 |

- Splitting groups put a dozen rounds within each host into each round between them. Idle workers are cheaper, so in a cluster a worker's
  share may be 2.1 times the fairest, for the sake of lookahead.
- Staying awake bought no time that could be told from noise, so workers now sleep at once where every round waits for the network.
- These VMs default to BBR. The old code's five longest rounds took 300 to 330 ms each, and most runs with BBR had some over 150 ms. One of
  four runs with Reno did. That is suggestive and no more, but BBR paces bursts and probes by nearly stopping, so links ask for Reno.
- Sending early adds messages, and gained nothing with 100 hosts. Frames leave early only at 128 KiB, which happens with few hosts.

**The wrong guess** was that the stalls were TCP's retransmissions. A typical host had one in a whole run.

## The end of a run

The leader read 800 ledgers and encoded the tables on one core each. It now keeps the rows in the pieces that they came in, and uses all cores.
Adding up fell from 0.11–0.28 s to 0.01–0.03 s, and the tables from 0.2–0.28 s to 0.06–0.09 s, or 0.22 s in one run on a crowded leader.

## The outcome

On a second set of 100 VMs, with much busier neighbours, the old code took 46.5, 46.5 and 46.6 s, and the new 16.1, 18.8 and 15.3 s, in turn. The new code
also had the faster event loop, the new window and the relief of slow hosts, and these runs do not tell their shares apart.

Not tried: a dictionary of links on each connection, which should take 12 bytes to 9; and having the gateway's thread do its own reading and writing,
which would save four wake-ups a round.

The dictionary [was built later](more-machines.md), and replaced both forms.
