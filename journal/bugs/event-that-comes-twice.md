# An impossible event that comes twice makes a worker panic (open)

**How it showed.** The `frames` fuzzer ended in "state is saved before the first step that can be undone". One of its frames held two credits with one key,
both for port 21 of a router that has three. Frames that no sound worker sends should be errors, never panics.

**Cause.** Each copy is a straggler to the other, so they undo each other for as long as they are speculative. Once they are safe, the first fails with no state saved,
since nothing can undo a safe event, and the second undoes it. These rules are as they were on d49f008.

Sound hosts can't cause it. No two live events have one key: a send is cancelled before its key is used again, and a channel keeps its order.
An earlier event or an anti-message would be below the horizon, which is refused already.

**Fix.** None yet. A safe event whose key is in its LP's history should be refused.

**Test.** `an_impossible_event_that_comes_twice_is_refused` in `malformed.rs`, which is expected to fail.

**Cost.** The worker ends with a panic that names the wrong cause, where it should end with an error.
