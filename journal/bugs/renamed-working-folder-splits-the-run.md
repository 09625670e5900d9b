# Renaming the working folder split a run in two

**How it showed.** Found by an independent check. With a relative `--out`, the folder in which the command was given was renamed under the run.
Its later commits went to the old path, so the same command went back on them. If another study took the old name, its result was published on other machines, with status 0. Left alone, the run recomputed for ever.

**Cause.** The run had two names for its folder. The claim, the locks and the listings used the relative one. `Settings::out` was absolute, and `object_store` resolves a store's path once.

**Fix.** There is one name, the user's. A process's settings always have the claim's path, and local hosts are given the name as it was typed. A store's path is no longer resolved: a relative one goes through `/proc/self/cwd`.
So a link that is made to lead elsewhere splits nothing either. A relative name that `object_store` can't take (with `..`, or not text) is held open, like a folder that another user could swap.

At first a run whose working folder was removed then recovered again and again, since no checkpoint could be written. Now it stops with status 2.

The fix caused a bug, which an independent check found. If a folder such as `../out` was wiped, the launcher looked for the result in the removed one that it held, and restarted its hosts for ever. A sweep failed likewise, and so did any run that ended with no commit since the wipe.
Now a launcher follows the name before it looks, and so does a sweep before it claims, starts or judges a run, and a leader before it sorts the rows. Such a run also stops if its working folder is removed, since no host could start again.

**Test.** `folders/renaming.rs`.

**Cost.** A run whose `--out` is relative and has `..` stops with "was moved" if that name comes to lead elsewhere; it used to take that for a lost disk. A run whose `--out` is a link to a folder that is then removed fails at its next checkpoint, and not only when it publishes.
`--store` and the hosts that `--launch` starts still go by the full path that they were given at the start, and take a rename for a wipe.
A notice that a launcher relayed could show a held folder by its path in `/proc`, which is [mended](notices-name-proc.md).
