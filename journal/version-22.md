# The kept results at version 22

The fixes of [the network model's bugs](README.md#bugs) raised its version from 21 to 22. The four kept results were renewed from `--sequential` runs,
of 16 to 22 minutes each. Every digest changed. No count of messages or packets did, and no latency or completion time.

| scenario | figure | 21 | 22 | why |
| --- | --- | --- | --- | --- |
| the main job | real events | 2,173,574,242 | 2,173,574,161 | Messages that are created at one instant share an event (W1). |
| | accepted load | 0.4004827 | 0.4004813 | A packet counts in the window for as long as it arrives in it (Q1). |
| `fat-tree-collectives` | end time | 648 µs | 452 µs | A timer that guards nothing no longer keeps the hellos going (E2). |
| | real events | 1,623,345,401 | 1,623,558,813 | A distant deadline is approached in steps (E2). |
| | maintenance events | 57,360,352 | 40,331,488 | The run ends sooner. |
| `hyperx-hot-spots` | end time | 30.2 ms | 18.8 ms | E2 |
| | real events | 1,393,354,209 | 1,396,397,221 | E2 |
| | maintenance events | 292,239,360 | 181,923,840 | E2 |
| `torus-short-links` | real events | 2,144,349,743 | 2,144,349,724 | W1 |

The figures were measured. The reasons are from reading the fixes, and were not isolated by runs with one fix at a time.
