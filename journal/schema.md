# One comment for the editor, the reference and the error

**The problem.** A scenario's keys were described in no one place, and several defaults were only in the code.

**The choice.** `schemars` turns the doc comments on the scenario's types into a JSON Schema. The reference is printed
from that schema, so a user's own model gets both. There is one schema for each model: a choice among models at the top would
have an editor report a misspelt key as a failure of every branch.

Keys that only some kinds use are optional fields of one struct, because an error inside a tagged enum can't be traced to
its line. So the types know neither a key's kinds nor most defaults. The comment says both in a fixed form, and could lie: a
test spells out every literal default on a scenario that gives none, and expects the same result. That leaves unchecked the
kinds, the defaults that are formulas, and those that this scenario does not use. Nor does the schema know which keys a
kind requires; `warpsim check` does.

**What trying it as a newcomer found.** Of about fifty mistakes, most already got the line and the fix. These did not:

| mistake | was told | is told |
| --- | --- | --- |
| `--set load=0.3`, or a forgotten heading | the keys of the wrong table | also where the key lives, from the schema |
| `[[routing]]` | "`kind` is not a choice" | to write `[routing]` |
| `[traffic]` | "invalid type: map" | to write `[[traffic]]` |
| `latency = "50ns"` | to write a table | the table's keys |
| `--set traffic.1.load=…` with one entry | that the file's entry lacks `kind` | that the flag's does |
| a measuring window after the traffic | "none measured" | which key to move |
