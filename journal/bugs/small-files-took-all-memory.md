# Small files took all memory

**Found by** an independent test of guards, under a cap of 2 GB.

| how it showed | cause | fix |
| --- | --- | --- |
| A gzipped trace of 8 MB that ends in zeros, or in one endless rank | Lines, the head and pieces had no limit. | They have 256, 64 and 512 MiB. |
| A gzipped DOT file of 94 KiB | The tree of all statements was built first. | The graph's own statements are flattened as they are read. Statements, nodes, and the parts of one statement are counted. |
| A GraphML file of 1.4 MB | Each node had a copy of each key's default. | Nodes keep only what is read. Keys, defaults and tags have limits. |
| `report` on a table of 513 KiB with 268 million rows | It kept as many rows as the file claimed. | Beyond 2²⁴ rows, which is the most routers and endpoints, a table that is kept needs a byte for every 8. The table of links has a plain double in each row. |

**What is left.** A file just under a limit can still take more than 2 GB, as a real one of that size does. Lists of endpoints, edge lists, distributions, and the JSON and text files of a run were not looked at.

**Tests.** `tests/folders/hostile_files.rs`.
