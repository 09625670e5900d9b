# Sign-offs passed on figures that were unknown or wrong

**Found by** independent tests of the figures and of an architect's studies. The last three were known, and had no test.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A design with no `watts` drew "0 W", and met any budget. | An empty sum was 0. | A total that none of the design's parts has is null. | `a_total_that_no_part_has_is_unknown_and_meets_no_budget` |
| Links with only `watts` were free. | Either figure counted for both. | If one kind of link has a price, each needs one. Power may still be left out, as for copper. | `a_link_that_has_only_watts_is_not_free` |
| `host.bandwidth` lowered the price of links. | The rated speed was worked back from the limited one. | Each kind of link keeps its rated speed. | `a_link_is_priced_by_its_rated_speed_whatever_its_host_can_use` |
| A gather had 975 Gb/s on links of 100. | Its time was a rank's wait, and the data came while the root computed. | See below. | `no_collective_is_faster_than_its_links_and_each_is_counted_once` |
| One uneven all-to-all was listed as four, with counts of 0. | Each rank filed it under its own size. | All file it under the largest. | `an_all_to_all_of_uneven_sizes_is_listed_once_and_is_no_faster_than_its_links` |
| `traffic.1` meant the second entry, and not the one named "1". | A position is tried first. | A name that is a number is refused. | `a_name_that_a_path_would_take_for_a_position_is_refused` |
| A HyperX of 3 × 4 had a bisection that cut off a third. | A cut across an odd axis left its middle plane on one side. | That plane is halved in turn. Taking only even axes would be wrong the other way: 7 for a mesh of 7 × 2, where 3 links part it. | `the_bisection_of_a_lattice_is_the_narrowest_of_all_cuts_into_halves` |
| A slip in a path into `collectives` showed only after the run. | Any path into an empty list passed. | A blank result has a sample in each such list. | `a_slip_in_a_path_into_a_list_is_refused_before_the_run` |
| A steady window left a fault out in silence. | Only default windows heeded faults. | The warning `fault_not_measured`, since the user chose the window. | `a_window_that_leaves_a_fault_out_gets_a_warning` |
| `check` had no verdict on deadlock where the run said true. | Only the run relied on its default channels. | Both do, when the search is too large. | `a_check_and_a_run_give_one_verdict_on_deadlock` |

## Timing a collective as a whole

These options were reasoned through, and only the last was built.

| option | why not |
| --- | --- |
| From the last rank's start to the last one's end | That is no time at all if the root comes late. |
| The union of all collectives' spans | It is exact, but each rank would keep a record of every collective. |
| From the first start to the last end, for every operation | A tree's root begins its next allreduce while the last is still going down, so that way would count twice. |
| **The same, only for operations in which some ranks never wait, and no more than the whole span for each** | It takes a few sums for each rank. Where bursts of such collectives overlap, with pauses between the bursts, the rate comes out too low. |

**Still open.** A tree with an odd number of pods, or a dragonfly with an odd number of groups, is cut between whole ones, so its halves are unequal.
If `check` found a cycle among detours that need nearly all of a router's 255 channels, a run that takes none of them would still say true. No such design is known.
