//! The counters that workers keep: events, rollbacks, anti-messages and so on.

use serde::{Deserialize, Serialize};

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// What workers have done. Unlike a result, it differs from run to run.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Activity {
            /// Rounds of GVT, which all workers share.
            pub gvt_rounds: u64,
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Activity {
            /// Adds what another worker did at the same time.
            pub fn merge(&mut self, other: Self) {
                self.gvt_rounds = self.gvt_rounds.max(other.gvt_rounds);
                $(self.$name += other.$name;)*
            }
        }
    };
}

counts! {
    /// Events run, whether or not they were undone later. Coasting forward is not counted.
    processed,
    /// Those of them that were run on speculation.
    speculated,
    /// Those of the speculated ones that ran in long windows.
    in_long_windows,
    /// Packets that went from one LP of a [group](warpsim_model::Group) to another.
    in_groups,
    /// Events undone.
    rolled_back,
    /// Rollbacks for a straggler or an anti-message. Only those follow a state that the run never has.
    corrected,
    /// Blocks that were loaded again, because a long window was undone.
    reloads,
    /// Times that a block left a long window in the middle of a quantum or an event.
    windows_given_up,
    /// Sent events that were cancelled, within a worker or between two.
    anti_messages,
    /// Sends of undone events that were repeated, and so needed no anti-message.
    spared,
    /// Anti-messages that cancelled more events in turn.
    cascades,
    /// Impossible states met.
    suspensions,
    /// Events that came to a suspended LP, and so were not run.
    deferred,
    /// Suspensions ended by an anti-message.
    woken_by_anti_message,
    /// Suspensions ended by a straggler.
    woken_by_straggler,
    /// Blocks' turns in which the memory limit stopped speculation.
    memory_stalls,
    /// Tasks that a worker took from another's queue, in rounds that all could work in.
    stolen,
    /// Blocks that were split, or runs of them that were merged, to follow the load.
    recuts,
    /// Times that blocks which had been merged as for one worker were cut as before.
    unmerged,
}
