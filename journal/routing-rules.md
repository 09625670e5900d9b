# A routing rule in one file

[Kinds that another crate can add](kinds.md) have replaced this design.

**The problem.** Writing the routing tutorial showed that a new kind had to be added to an enum and to six matches on it,
of which the compiler would have caught none: all had a default arm.

**The choice.** A rule is a trait object, and one line of a macro makes its module, its name in scenarios and its entry
in the schema. The quick path, which forwards a packet that has one way on, never calls it: the load from which the rule
wants a say is read once, when the model is built. The rule is asked for a port, not for each port's cost, so a choice
among 48 uplinks is one indirect call and not 48. No other design was built, since this one costs nothing:

| sequential run, in millions of instructions (Cachegrind) | enum | trait |
| --- | --- | --- |
| `corvane-1k` (UGAL) | 10,222.5 | 10,223.2 |
| `examples/dragonfly.toml` (UGAL, 90% by waypoints) | 4,065.9 | 4,066.0 |
| `examples/ai-cluster.toml` (adaptive) | 6,466.2 | 6,464.2 |
| the same, minimal | 6,528.3 | 6,459.2 |

Results and tables were byte-identical for the five older rules on four topologies, in all 16 pairs that are allowed.

**What went wrong.** `cargo fmt` does not see modules that a macro declares, so `scripts/test` names that folder itself.
And the program crashed under Valgrind, in `rustix`'s own reading of the auxiliary vector; it now asks libc.

**The tutorial's rule ships.** A rule kept only in a document would need the tests to patch and rebuild the model. As
`two-choices` it goes through the tests of every rule, and one more checks that the page quotes the file. On the AI
cluster its mean packet latency is 1.48 µs, against 1.79 µs for spraying and 1.46 µs for looking at all 16 uplinks.
