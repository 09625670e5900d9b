# State that is safe to move

**The problem.** Workers are processes that hand LPs to each other as they lie in a shared heap. Models in safe Rust, checked independently, got wrong answers with exit status 0:

| the model | what went wrong |
| --- | --- |
| keeps a `hashbrown` map | its seed is a lazy `static`, drawn anew in each worker, so look-ups missed after a block was stolen |
| keeps an `Rc` or an `Arc` | each process has its own count of references |
| moves a `Vec` out of the model in `start` | memory from before the fork is private, so a thief saw stale contents. In the test's model the score was 65,449 and not 103,168 |
| uses rayon | the pool's threads do not survive the fork, and the run hung |

**Types first.** `Portable` is an unsafe marker trait with a derive, and states, events and observations must have it. Statistics need not: they stay with
one worker, and travel through serde. We considered leaning on serde alone, by turning its `rc` feature off. That stops neither hash maps nor skipped fields, and any crate in
a program can turn the feature on again, as the recovery protocol's messages do.

**Memory from before the fork** has the type of any other memory. The options were:

- Build the model in the shared heap. Its caches and locks would then be shared by processes that believe them private. Not built.
- Build it in each worker, after the fork. That multiplies the model's memory and the time to start by the workers. Not built.
- Have the check mode move LPs between real processes. It would find the fault only as a difference, some events later, and only where the memory is written. Not built.
- **Copy each state after `start`, and let the check mode watch the allocator.** The copy makes the common case right by construction. For handlers, the check runs in a shared heap as a worker
  does. It drops a copy of the LP after each event anyway, and if that frees memory outside the heap, it names the very event that took it.

The check also starts each LP twice more, since a `start` that pops from a list in the model depends on which LPs its worker has.

**Threads.** The template makes rayon's global pool out of its own thread before it builds the model, so parallel iterators run in place, there and in every worker. A pool that ends before the fork would
keep the build parallel, but would run it on another thread than the one that workers inherit. The template forks only if the kernel counts one thread. What can still block, such as a wait for
`rayon::spawn` or a lock taken twice, used no processor time and so escaped the watchdog, which now also times a main thread that sleeps without ever running.

**Hooks.** A streak of events runs under one `catch_unwind`, so a panic in `anticipate` was published as a bug of whichever event was in hand. Each hook now has a guard that is dropped only by unwinding,
and notes the hook's name. It adds no work to a call that returns.

**What is left.** A check in one process can't see an input that is steady within a process. The front page of the model API lists those, and `verify` is the test for them.
