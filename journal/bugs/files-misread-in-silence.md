# Files were misread in silence, and ordinary ones were refused

**Found by** independent tests of the readers.

| how it showed | cause | fix |
| --- | --- | --- |
| In a list of over 1 MiB, `950.000` beside `999,5` was 950. A short list was refused. | Only the first piece was searched for marks. | Every piece gives its evidence, and its first numbers of two meanings. The list is refused unless the whole bears out how those were read. |
| `Size (1460B)` counted in 11,460 B, and `Time (100ns)` in 1,100 ns. | A 1 was written before any unit. The key `time_unit` had a rule of its own. | One function reads a unit, with or without a number. |
| `Time (100 ns)` and `Time (0.1us)` were overruled by `time_unit`. | The space or the point parted the unit into words, so it was unknown. | A quantity in brackets is read whole. |
| `unit = "1B"` overruled `Size (KB)`. | The key held, and nobody was told. | Two units that disagree are refused. |
| `rack = east` was dropped, so one rack held all copies. | Any word but `rack=…` passed for another program's. | The line has a grammar. Only MPI's slots are ignored. |
| `Node1` was a switch beside `node2`. A space of no width, or a typographic dash, made a second switch. | Only edge lists compared spellings, and not with the prefix. NFKC keeps those characters. | `Spellings` serves edge lists, DOT and GraphML, with Unicode's own sets of dashes and ignorable characters. |
| `# of cables` was cut off as a comment. | A `#` in a heading was text only before a separator. | It is text if the next row has that column. |
| `,tokens,cdf` was refused. | A file of tokens knew only `size` and `bytes`. | A distribution's columns depend on what it counts. |
| Two exports that were joined were refused. | Only the first byte order mark was dropped. | One is dropped at the start of any line. In the middle of a line it stays, since `7` and `8` would become `78`. |

**Options.** A long list could be read twice, so that a clue in its last row serves its first. That doubles the time for every large trace, to save a refusal that names its cure.
A distribution could follow its heading and warn, as a list of messages does. But the key had held until now, so a scenario would have changed its result.

**Tests.** `table_spellings.rs`, whose law is that rows between two numbers never give them another meaning. Also `no_word_of_a_line_is_passed_over` and `files_that_were_joined_lose_all_their_byte_order_marks`.
