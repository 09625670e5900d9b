# Reading files as people save them

[Readers that do not guess](declared-tables.md) have replaced its search for units in prose, and its rules of spacing.

## The problem

Each reader of tables split its own lines at commas. Files from spreadsheets, numpy and networkx were refused, and three kinds were misread in silence:

- `#` began a comment everywhere. So numpy's heading was passed over, and a message of 3 bytes became one of 5 MB. A row that began with `#REF!` vanished.
- CR line ends made one line of a file, which put all of an `anynet` network on one router.
- Every number below a graph's highest was a router. HPCC's fat tree numbers its 56 switches from 320, and gave 376 routers.

## One reader of tables

| option | what became of it |
| --- | --- |
| the `csv` crate on the whole text | Not built. It knows only comments that fill a line, and our files may have them after a row. A quote in such a comment would swallow the rows that follow. |
| `csv-core`, fed a line at a time, after the comment is cut off | Chosen. The library does the quoting, across lines too. |

The separator is the one that parts most of the first 50 rows. A heading is a row that names all required columns. Where a guess could change a figure, the file is refused:
`1,234`, three ascending columns in a distribution, or a comment that names some of the columns.

The hard case is an edge list of names, in which `a,b` may be a heading or a link. Its spelling can't tell, but the rest of the file can: a link's names occur again.
So the rows are read first, and read once more from an earlier line if a title or the heading turns out to name routers.

Processor seconds of `warpsim check`, in release builds, three runs in turn on a crowded machine:

| file | 75b50a6a | with this reader |
| --- | --- | --- |
| 4 million messages, with a bad last row, so that it is only read | 1.14, 0.74, 0.79 | 0.99, 0.97, 1.02 |
| the same without that row: read, compiled and played | 3.02, 3.71, 3.66 | 3.97, 4.08, 3.31 |
| a million links among 20,000 numbered routers, with latency and bandwidth | 5.05, 4.32, 4.83 | 5.22, 4.48, 4.86 |
| the same with names, and no other columns | refused | 4.58, 5.83, 5.46 |
| 100,000 links in DOT | refused | 1.82, 1.14, 2.12 |

Reading a row costs about 50 ns more. Peak memory differs by a few per cent. A second path for rows without quotes might win that back, and was not thought worth having two.

## Routers' numbers

Endpoints keep their numbers inside the model, at the price of a table. Routers' numbers index routing tables and fit in a packet, so they stay dense, in the order of the file's numbers,
and `Names` translates wherever a scenario, a table or a sentence has one. A file without gaps therefore gives the result that it gave before.

Names are numbered in their natural order, and not as they first appear. `ibnetdiscover` lists nodes as it finds them, so the same fabric would otherwise have other ranks when it is scanned from another node.
They have a table of their own, so that the columns of the other tables keep their types.

## Importers

DOT is parsed by `graphviz-rust` (`dot-parser` is under the GPL), and GraphML by `roxmltree`. A topology's format is told from how it begins, since `.topo`, `.net` and `.txt` are each used for several.
They were tried on public files of HPCC, SimAI, htsim, ibsim, NVIDIA's topograph and Cumulus's topology converter, and on the output of networkx, igraph, pydot and numpy.

## Wrong guesses

- **A host has one link.** Six of twelve Cumulus topologies were refused for servers with two. A named host now has an endpoint for each link.
- **Each adapter in `ibnetdiscover`'s output is a host's** would have been wrong too: in one real fabric, 40 of 582 are the switches' own aggregation nodes. They are left out.
- **Comparing names in lower case finds their variants.** An accent that is stored as two characters, or a final period, still made another router. Names are now compared in NFKC form.
- **A lone number in a distribution's first row is Homa's mean.** `100,` with an empty share was read so, which turned the whole file into steps.
- **`csv_core::Reader` can be cloned,** to look ahead for the heading. The clone compiles, but parts no cells.
- **A brief second copy of the text costs nothing,** since the peak comes later. With it, reading a GOAL file of 32 MB peaked at 159 MB, which failed its test. Decoding now keeps the bytes in place, and the times above are from before that.

## Checked independently

About 60 further files gave four silent misreads.

| form | now | why not otherwise |
| --- | --- | --- |
| a second heading after `# `, with another order of columns | refused, in every kind of table, as is one with other units | To follow it would misread a file in which an old heading was commented out. |
| a first cell such as `#1 flow`, in a column of text | refused | A row that was commented out looks just the same. |
| a line of counts, such as `4 3`, above an edge list | refused where both counts fit the rest | Above `0 1`, `1 2` and `2 3` it is also the last link of a path of five routers. |
| a column called `one_way_latency_us` | read, and any other name that suggests a latency or a bandwidth is refused | To take every name that has `latency` in it would take `round_trip_latency_us` too. |
