# H4: one piece lost from a store stopped all commits

**How it showed.** After a follower's piece of rows was removed from `--store`, every epoch failed and nothing was committed again.

**Cause.** Each host remembered the pieces that it had written there, and forgot them only when it listed the store, which only a leader does.

**Fix.** Hosts remember nothing of a shared store. The check before each record (see L11) looks for just the pieces that the commit lists.

**Test.** `stores::commits_go_on_after_a_followers_piece_is_lost_from_the_store`, in the cluster suite.

**Cost.** None: two hosts list the pieces at each checkpoint, where all did.

**Checked independently.** The whole store removed under a run, and then every piece damaged. Commits went on, and the tables were
right.
