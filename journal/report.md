# The report: a million links on one page

The main job's `links` table has 902,980 rows. The page must open offline, stay under 10 MB, and show a hot link all the same.

## Who does what

Rust boils the tables down, and scripts draw the rest. What reaches the page has a size that does not grow with the model:
16,384 cells a map, 64 bars a distribution, 12 points a decade of tail, 1,000 intervals, 10 rows a ranking. The main job's page is
3.2 MB, of which Plotly is 1.5 MB, and took 0.6 s to make on a busy machine. Shipping the tables to the browser was out from
the start: they are 15 MB as Parquet.

The `report` crate reads only the files that runs leave. So it needs no rebuilt model, a user's program can report on anyone's runs,
and no engine knows of it. The price is that the network's view repeats a little of the model: the names of columns, and how each
topology numbers its routers. An unknown topology is drawn in rows by number. The defaults of keys come from `schemas/network.json`.

Plotly's cartesian bundle (1.5 MB, MIT) was chosen over ECharts (1.1 MB) without building both. It has logarithmic axes, shapes
for faults, and heat maps drawn as one image, and its SVG lets a test see what was drawn. It reads tags in labels, `<a href>` among
them, so labels are escaped a second time; a content security policy backs both up.

## The heat map

- **A from–to matrix** is the usual picture, but a torus fills only a few thin diagonals of it, and even a 4×4 mesh leaves 81% of
  it empty. It stays as a second view. The first puts each router in its topology's own place.
- **A cell shows its worst link.** In the main job a cell has about 90 links, and their mean hides the one at 31% among those at 16%.
- **Wrong guess: colours from zero.** The main job came out a wall of orange, because the busiest of 90 links is near 20%
  everywhere. Colours now run from the coolest cell to the hottest, and the routers beside failed links stand out at once.
- **Wrong guess: every run of a sweep on one chart.** Fifteen tails were a tangle. Designs are now laid over each other a load at a time.

## What the model had to add

`latency` (the histograms that it already kept) and `outages` are written once, at the end. "Slowest endpoints" needed something
new: each endpoint keeps the sum and the greatest of its messages' latencies. Those 16 bytes took an endpoint from 368 to 384, and
fourteen pairs of runs of `corvane-19k` had it slower in twelve, by about 3%. So two other fields gave up 16 bytes. Then four builds ran
at once, six times, on three workers each, on a shared machine with a load of about 60:

| build | ns of useful work an event, mean (range) |
| --- | --- |
| before | 166 (154–176) |
| with the latencies, 384 bytes | 163 (156–167) |
| with the latencies, 368 bytes: kept | 164 (148–180) |
| without the latencies, 352 bytes | 169 (156–180) |

The 3% did not come back, and none of the four can be told from another in that noise. `result.json` is unchanged.

The main job itself was timed twice each way, on 16 workers, while the machine's load swung between 40 and 125. It took 535 and
540 s of CPU before, and 503 and 549 s after. The wall times (134 and 34 s, against 86 and 41 s) say nothing.
