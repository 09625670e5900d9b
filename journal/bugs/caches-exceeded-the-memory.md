# A service held more caches than its memory has room for

**Found by** an independent test of inference.

| how it showed | cause |
| --- | --- |
| A decoding GPU with room for one cache took in eight, and their first tokens came as soon as with ample memory. | Only the members of a batch were counted, and a cache was sent without asking. |
| Four stages with room for one cache served four requests side by side. | Each batch had a share of the room, and let its first request in whatever its size. |

**Fix.** An instance's leader keeps one account for each owner of caches, over all its batches (`inference/caches.rs`). Requests get room in the order in which they ask, and keep it until they have left.
A prefilling leader asks the decoding one as a prompt's pass begins, so the answer is there when the pass ends. A cache that has no room yet stays where it was made, and takes room there until all of it has arrived.

**Choices.** Asking after the pass would add a round trip to every first token. Asking on arrival would hold a decoder's memory for requests that still queue for their pass.
No cycle can form: a request that has room at a decoder already has room where its prompt is read.

**Tests.** `an_instance_never_holds_more_caches_than_fit`. `ample_memory_delays_no_request` and `every_request_is_answered_however_tight_the_memory` guard the new waiting.
