# Results that outlive their build

Adding runs to an earlier release's sweep has [since gone](run-folder.md#earlier-releases).

**The problem.** A build was known by a hash of the whole program. So the copies that cargo and pip made of one commit refused each other's folders, and so did a stripped copy, and the refusal advised removing the results.
After an upgrade a sweep computed everything again and wrote over its tables. A result did not say which model had made it.

## What a build is

| option | the same for cargo, pip and strip | tells an edited model apart |
| --- | --- | --- |
| the whole file, as before | no | yes |
| the model's `VERSION` | yes | [no](bugs/w5-store-mixes-builds.md) |
| the commit | yes | not before it is committed |
| the sections that are loaded | only for strip | yes |
| a hash of warpsim's sources | yes | not in a crate that uses warpsim as a library |
| a macro that hashes the caller's crate too | yes | not in a crate that the caller depends on |

No one option does both, so there are two. The `warpsim` program is known by `Cargo.lock` and the sources of every crate that its manifests name by path (`crates/warpsim/build.rs`). Any other program is known by its loaded sections,
which errs on the safe side and asks nothing of its author. The compiler and the profile are left out, since they must not change a result, and states and events travel through serde.

The price is that a program whose bytes are patched passes for the original. Tests that need another build therefore patch the hash itself.

## An upgrade is not an edit

Someone who has upgraded wants their notebook to open yesterday's results. Someone who has edited a routing rule must not get yesterday's results. The first guess was to tell them apart by the model's version,
but then an author who raises the version, as they should, would get stale figures and one who forgets would not. So `job.json` names the release of warpsim. A finished run of another release is shown, with a warning, and another build of the same release is refused as before.

A sweep takes over only the runs that its manifest lists, since older ones in its folder may be of an edited model. `saturate` takes over none, since one search must not mix two models.

`job_hash.rs` looked needless, and is not: it names receipts, and those of 0.1.0 must still be found.
