# What was true of one start was believed after it

**How it showed.** An independent test of the commits found four cases. `--take-over` gave up commits that were made long after it. Hosts trusted a dead launcher's word that it had caught up. A woken leader replayed an old commit to a new launcher. A woken host's order to stop ended the next launch.

**Cause.** Each was a flag, or a line, that did not say whose it was.

**Fix.** Each login names its launcher's start. These are the things that are set once, and what now ends each:

| what | what ends it |
| --- | --- |
| `--take-over` | any commit since that host started. Its 30 s count from then too, and a launcher no longer gives it to hosts that it starts after a commit |
| a launcher's "caught up" | it is gone. A launcher tells each host that it has started the last commit, and that host alone has then caught up |
| the commit that a host replays | the login of a new start, or the end of the epoch |
| an order to stop, or a new roster | it is ignored while a later start is heard. A host that is stopping lets nobody attach, so its `Stopped` reaches no later start |
| the request for a last checkpoint, and the longer grace period | the login of a new start. Before, checkpoints came one after another for good |
| a hosts file that was edited at SIGHUP | a new start issues its own with a later version |
| a host's `caught_up`, `synced` and `is_leaving` | the end of its process, of which they are true. A host that is listed again as it leaves is started again |
| a leader's `is_experienced`, and what it has heard of hosts | the end of its lead |
| the launcher's `has_caught_up`, `is_taken_over` and signals | the end of its process |

**Test.** `starts.rs` in the simulation. `stops::a_new_launcher_is_not_told_…` and `a_host_that_reads_an_earlier_launchers_order_…` in the cluster suite fail with 0d4f9f07.

**Cost.** A launcher that attaches prints no commit until the next one.

**A design that was dropped.** Tagging "caught up" with its start, and reading the authority again for a new one, is not enough. The epoch that skipped the reading has by then marked a host with an empty disk as caught up.

**What is left.** A host orders starts by when their logins arrive. A dead launcher's login that arrives after the next one's passes for the later.
