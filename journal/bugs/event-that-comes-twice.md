# An impossible event that comes twice made a worker panic

**How it showed.** The `frames` fuzzer ended in "state is saved before the first step that can be undone". One of its frames held two credits with one key,
both for port 21 of a router that has three. Frames that no sound worker sends should be errors, never panics.

**Cause.** Each copy is a straggler to the other, so they undo each other for as long as they are speculative. Once they are safe, the first fails with no state saved,
since nothing can undo a safe event, and the second undoes it. It was so on d49f008 too, to judge by its code.

Sound hosts can't cause it. No two live events have one key: a send is cancelled before its key is used again, and a channel keeps its order.
An earlier event or an anti-message would be below the horizon, which is refused already. A trap for a straggler with the key of a step never sprang in the simulation test's 30,000 seeds.

**Fix.** A safe event whose key is in its LP's history is refused, as having come twice.

**Test.** `an_impossible_event_that_comes_twice_is_refused` in `malformed.rs`.

**Cost.** One more look at the history for a safe event whose LP has any. Copies that both run safely, at an LP with no history, are not noticed: hosts are trusted not to lie.

**Checked independently.** No sound run was refused in 827 random ones, with 583 million rollbacks.
