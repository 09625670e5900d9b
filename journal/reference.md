# A faster reference

**The problem.** `--sequential` took about 20 minutes for the main job, and `verify` and every new version of the model wait for it. It waited for memory: in the order of the keys, each event
is at another of 250,000 LPs, and a router's ports were fetched only when the handler read them.

## What was built

- **Stretches, LP by LP.** Every send is already held to the model's least delay, so within that time no LP can affect another. Once 512 events lie within it, the reference takes the next
  stretch out of its queue, sorts it by LP and key, and runs it by the same handler. It uses no hop, no narrow form, no early credit and no other promise of the model's.
- **Two places need the order of the keys.** A run ends at its last real event, so a stretch goes LP by LP only if a real event is due after it. And of several failures the earliest counts,
  so after one the stretch goes on with the events that have lesser keys.
- **Prefetching** of the event, its LP, its lookaheads and the two ports of a packet's hop. Lists that fill whole cache lines begin at one, as they do in the workers' heap.
- **Pages** in the queue, so that a tick's list is never copied to grow.
- **Huge pages,** asked for whenever the run has doubled its events, from a million on.

Thin runs, the check mode and the search for a failure's causes keep to the order of the keys. `crates/engine/tests/reference.rs` compares the two orders.

## What it gave

The main job to 16 µs, side by side on a busy machine, with the same digest:

| | processor seconds |
| --- | --- |
| before | 86.6 |
| stretches, prefetching, alignment and pages | 37.9 |
| … and huge pages | 29.6 |

Later, on a machine that ran nothing else, three runs of each at once took 75.6, 91.7 and 94.5 s before, and 30.0, 33.0 and 40.3 after. That is **2.8 times as fast.** The new build also leaves out greetings.

The first four were not timed apart in this code. In a trial, an event took 777 ns, 364 with all but the stretches, and 212 with those.

**A mistake.** The queue first kept 16,384 emptied lists, and gained one for each tick that had a distant event. `corvane-1k` then took 88 MB in place of 43, which a test of the forecast caught.

## Options that were not taken

| | |
| --- | --- |
| Stretches as long as the least delay but for downlinks, with switches first | They would be twice as long in the main job. But that is the order of the fast path, which the reference is there to check. |
| The workers' heap, which is aligned and has huge pages already | A process can have only one, and `verify` runs several replays in one. |
| Guessing a packet's output on every topology | A user's topology may panic there, and that must be the handler's verdict. So it is done only for dragonflies. |

## What it costs

The reference reads one more promise, the least delay, which it also checks. When a crowded run halts, its count of events includes some that come after the failure.
If one stretch has both a failure and, in another LP, a later handler that never returns, the run may now tell of the second. Both are real bugs. Likewise if a later handler panics under a lock that an earlier one takes.
