# Documents that can't go stale

**The problem.** We followed the guides as a new user would, with nothing but the program. The README's first command named an example
that an installed program does not have. The help for `--checkpoint-every` gave a limit of 5 s, which had become a minute. No page listed
the commands or the JSON lines, and the page on clusters mixed a first run with every corner case.

## Where the examples live

| option | what decided it |
| --- | --- |
| Tell users to keep a clone beside them | It fails for whoever got the program from `pip`, or from a colleague. |
| Print one example by name | Every command in the guides and in the examples' comments would need a step before it. |
| **`warpsim examples` writes the whole folder** | Chosen. Those commands then work unchanged, in a clone or out of one. It adds about 100 KB to the program, most of it the schema for editors. |

## Keeping the guides true

| option | what decided it |
| --- | --- |
| Check only that commands parse | It misses a figure that has changed. It is kept for commands that need a cluster, or take long. |
| Generate the outputs into the pages, as `trycmd` can | The sentences around an output quote its figures, and would go stale in silence. Whole outputs are also long, and have wall times in them. Not built. |
| **Run each guide's commands, and require the lines that it shows** | Chosen. A guide quotes only the lines that it discusses. Results do not depend on the machine, so they can be compared exactly. |

Each guide is followed in an empty folder, so none can lean on another. The figures in its sentences and tables are not checked, but a
changed output brings the author to the page.

The command reference is the program's `--help`, pasted in by `scripts/schema`. Tables made from `clap`'s own description of the flags would look
better, but need either a command that only this script uses, or a public type that only it needs.

## A manual, and not a second copy of the code

**The problem.** The manual had grown to 72,000 words. Each fix had added its corner case to a sentence, until the reference pages retold the code branch by branch.
Users who tried it missed the traps, which lay at the ends of long sentences, and one warning's table cell had 190 words.

| option | what decided it |
| --- | --- |
| Compress the sentences further | That is how they had become riddles. |
| Delete the fine rules, and point to the code | Tests hold the model to those rules, and someone who must account for a figure needs them in words. |
| A second, longer manual in `docs/` | A newcomer can't tell which of two pages on one subject to read, and a search finds both. |
| **Rewrite each page around one question, and move the fine rules to the journal** | Chosen. They stand as "The rules in full" at the end of their subject's entry, beside their reasons, and the page links there. |

A page keeps what changes a user's decision: how to write it, what is left out, and what can mislead. Keys and defaults are only in the generated reference. Warnings had been listed twice, and a job's figures on five pages: all are now in `results.md`.
That showed two warnings, `split_group` and `out_of_memory`, to be in neither list. It also showed two statements that were no longer true: that Ethernet has no weighted classes, and that `ugal` gets a larger window.

The pages on clusters, recovery and sweeps were the last to be cut in this way, from 16,000 words to 7,000. The guide gained a table of what a run may say and what to do about it, which the old reference had spread over its corner cases.
A table of 25 timeouts was dropped and not moved: it repeated `timeouts.rs`, whose comments are nearer to the numbers. Holding the old pages against the code showed three statements that were no longer true:
that a stopped run must not be started again on far fewer machines, that a killed launcher must first be launched on its former machines, and that `timeouts.rs` has every wait.
The new guides were then followed on real processes, with a stand-in for `ssh` that gave each host a disk of its own. They held, but S3 and Slurm were not tried in that way.

The cost is that no test follows the moved rules into the journal, so whoever changes one must change it there.
