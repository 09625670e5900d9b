# Lanes, and one hop written once

**The problem.** [The previous design](cheaper-events.md) made the main job 1.6 times as fast as at `47b31c8`, with a second copy of the router (`express.rs`), a `shortcut` in the model API, and credits that were
deferred and caught up with. The gain did not carry over to other networks: each adaptive hop walked all of a spine's deferred credits, and a Clos was five times slower. Meanwhile we had a *bare program*
for comparison: a prototype, not in this repository, that simulates only the main job's packets. It gave the same latencies in a third of the core-seconds. It runs 50 ns at a time, routers and endpoints in separate loops, with credits unsorted.

## The design

| option | what decided it |
| --- | --- |
| A model declares typed lanes, each with its own payload, least delay and handler | History, mail, frames, checkpoints and the digest would each be generic over a list of types. Of the bare program's gains, only the separate loops and the unsorted credits need it. Not built. |
| **One type of event. A lane is a kind of LP, and credits are the engine's own** | Chosen. An author adds `least_delay`, `lane` and `credits`, all optional, and writes one handler. |

- A **quantum** is one bucket of the calendar, no longer than the model's least delay. Within it no LP can affect another, so its events are sorted by lane and LP first, and by time second.
  Each LP still sees its own in the order of their keys. So **no tie was reordered**, and the first version gave the digests of `8592cfd` on eight scenarios.
- A **send goes straight into its bucket.** Every list has a cursor that always points to room for one more event, so the handler writes first and tests afterwards. A send that is not routine is written to a
  trap, from which a cold function takes it. That keeps calls out of the middle of a handler.
- **Credits are counted early, not late.** Deferring them made every reader of a port catch up, and the cost grew with the radix. Now a quantum's credits are all counted before it runs, and each port keeps a mark.
  A reader whose port has a mark from this quantum adds back the one or two that are not due yet. A port that begins to wait takes them back, and they run in their turn.
- Speculation, the sequential reference and the check mode call the same handler, one event at a time.

One alarm for each LP in place of `Wake`, `Traffic` and `Timeout`, and packets that carry their message's creation time in place of `Manifest`, were not built. A wake-up lets an acknowledgement
get in ahead of the next packet, so it can't be dropped without changing latencies. A manifest is one event in seventy, and would make every packet a quarter larger.

## The numbers

Instructions are Callgrind's. Times are of one worker, on a machine that was busy with other work, and each row has its own `8592cfd` beside it. They are good to about 5%.

| step | instructions an event | ns an event, main job | `8592cfd` |
| --- | --- | --- | --- |
| `8592cfd` | 514 | | |
| quanta, lanes and early credits, with the shortcut gone | 578 | | |
| a cheaper digest, one layout of a packet, and rare counters out of a port's line | 503 | | |
| cursors with a landing place, and routing that asks the rule only where there is a choice | 452 | 76 | 79 |
| pages warmed at the start of a turn, and endpoints fetched while routers run | 417* | 77 | 86 |
| packets copied field by field, and an endpoint's messages in its own cache lines | 429* | 81 | 105 |

\* On `corvane-19k`, where the row above has 433. [The figures on 32 cores](../docs/performance.md) are the ones to quote.

## What it cost speculation, and the mend

The benchmarks showed what the main job could not: PHOLD with remote events took 1.6 s in place of 1.0. Outside a quantum every send goes to the trap, which had been made cold, and a block with any history ran
no quanta at all. Now the trap is cheap, and a block with a history runs a quantum if every LP in it is ready. If one is not, the whole quantum is put back and runs event by event.

| instructions an event | `8592cfd` | with quanta | mended |
| --- | --- | --- | --- |
| PHOLD, nearly all speculative | 826 | 1,242 | 999 |
| PHOLD, all safe | 415 | 427 | 418 |
| `corvane-1k` with a window of 2 us | 734 | 1,147 | 591 |

The seeded simulation found a hole in the mend, at one seed in 30,000: a failure in a quantum hid an earlier one, of an LP that was suspended in the same block.

## Wrong guesses

- **That the design alone would give a factor of two.** With the shortcut gone, the first version ran more instructions than before. The bare program runs about 225 for an event, and in the last row's
  conditions it took 46 ns. What it leaves out is what a general engine pays for: a 56-byte envelope with a full key, a digest of every event, a note of the event in hand, checked indices, and a
  topology behind a pointer. The loop round the handler is 95 instructions, each send 45, and the sort 55.
- **That a struct is copied cheaply.** A packet that was copied and then given its next port went by way of the stack, with wide reads of narrow writes. That one stall was 4% of the time.
- **That `align(64)` would do a port good.** Lists of ports already begin at a cache line, and it made every LP 192 bytes larger.
- **That warming all endpoints at the start of a turn would beat fetching them.** It was about a tenth slower: a turn touches more than the half megabyte of cache that a hardware thread has.
- **That more fetching ahead would help.** Dispatching in two passes, twice the distance, and leaving the mail untouched each changed nothing. Warming the calendar and the ports does pay.
- **That walking a bucket's pages was free.** Each link of the chain waited for memory, which was 12% of the time. They are now walked side by side, 16 buckets at once.

## What is left

**The redesign missed its aim by far.** On 32 cores the main job is 1.04 to 1.17 times as fast as at `8592cfd`, where the aim was 1.7, and runs that speculate take up to 1.5 times as long. What it did buy is one
copy of the router, and 1.5 times on the congested workloads. Building for x86-64-v3, and link-time optimisation of the whole program, each changed nothing.

A network that fits in the cache takes 57 ns an event where the main job takes 81, so seven tenths of the time are instructions. A hop is about 400 of them. To halve that, the engine would have to know
more of the model than it does: an envelope that holds only what a lane needs, and a key made up when it is asked for. That is the typed design above. [The next gain](locality.md) came from memory instead.
