# A class redrew paths, and a higher one could be slower

**Found by** independent tests of the transports; the last two by `laws.rs`, which holds small random fabrics to four laws.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One class for all drew other paths than none. | The class was hashed into a connection's entropy. | It is not. [Hashing from the lowest in use](m5-m7-classes-and-unused-links.md) had failed. | `one_class_for_all_is_the_same_as_none_on_ethernet` |
| Under `rccc`, one trim left a flow behind its own class and lower ones for good: 5,039 µs for about 1,400. | It counted as class 0 from then on. | It counts as its receiver's lowest class, and only until four windows have come untrimmed. | `a_higher_class_gets_its_precedence_back_once_it_is_no_longer_held_up` |
| Among credit routers, a higher class took 107 µs under `dctcp`, and 63 with no priority. | It was marked for the queue of lower classes. | Those are left out. | `a_higher_class_is_not_marked_for_the_queue_of_a_lower_one` |
| Under `rccc`, a higher class asked for only a share of its link. | Its demand was divided by the waiting connections of all classes. | Lower ones are left out. | `a_flow_is_no_slower_in_a_higher_class`, seed 999 |

**Cost.** A pair's classes now share one path under `ecmp`. Figures move wherever Ethernet traffic has a class above 0.
