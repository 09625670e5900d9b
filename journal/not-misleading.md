# Not misleading the user: ignored keys, failed runs and the progress bar

Trying the program as a newcomer found three ways in which correct numbers misled.

## Keys that don't apply

A sweep over the `load` of an allreduce gave equal results, with no word of why. Three cures were considered, and only the last was built.

- **A list of keys in each kind's constructor.** It repeats the keys' comments, and a forgotten entry fails in silence.
- **Recording which keys the model reads.** It needs no list, but every field of every model's scenario needs a wrapper type. And reading is not
  using: a graph read `links.latency.local` even when its file gave every link a latency.
- **Making the comments binding.** Each key's comment already began with the kinds that it is for, to fill a column of the reference. Now the program
  removes the other kinds' keys before the model sees the scenario. So a key that is said to be ignored can't have an effect, the reference can't
  disagree with the program, and a kind that is missing from a comment fails loudly. A user's own model gets this with its schema.

What depends on more than a `kind` (the tiers of link that a topology has, and the format of a graph or a trace) the model reports through `Inputs::ignore`.
A key that merely happens to make no difference, such as `compute` with one iteration or the `seed` of a trace, gets no warning.

A sweep also compares its runs' settings without the ignored keys, because the values of an axis can be whole tables.

## Runs that failed

A deadlocked torus looked 12 times faster than a sound one, since only the messages that arrive have a latency. Showing such figures with a mark
beside them still invites the comparison, so the printed table and the report's comparison show none. The CSV and Parquet files keep them, beside
a `status` that is no longer `done`: a script that keeps the `done` rows is now right with no change. The cost is that a study of `links.loss`
without a reliable transport gets no charts, and must use those files.

## The progress bar

It measured virtual time against the time at which the traffic would end on an ideal network. Past saturation a run lasts many times longer.
Counting delivered packets would be exact, but the count would have to travel in every GVT report. Congestion adds few events, though, so the
model now also gives a low estimate of those, from 32 sampled flows. The bar follows whichever estimate shows less progress, and becomes a
spinner when both are used up.

| saturated run | the bar was full at | it now turns into a spinner at |
| --- | --- | --- |
| `examples/dragonfly.toml`, `minimal` routing, 4,000 messages each | 0.18 | 0.83 |
| the same with `valiant`, load 1, 2,000 messages | 0.55 | 0.90 |
| `examples/torus.toml`, load 1, 40,000 messages | 0.62 | 0.76 |

These are shares of the run's events, read from its `progress` lines to within 0.03. The paths of collectives, RPCs and traces are not sampled, so their bars end sooner.
