# Q1: the inventory counted queues for priority classes that no traffic has

**How it showed.** With all traffic in class 7, an Ethernet switch's `buffer_bytes_per_router` was eight times that with
class 0.

**Cause.** It counted a queue for every class up to the highest.

**Fix.** It counts the classes in use, as PFC's headroom and credit routers already did.

**Test.** `ethernet_figures::only_the_classes_in_use_have_queues`, in the network suite.

**Cost.** That figure falls where classes are left out. No event changes.

**Checked independently.** Sparse classes held.
