//! The API that warpsim models are written against.
//!
//! A model is a set of *logical processes* (LPs) that send each other timestamped events. You write
//! the forward handler over plain Rust state; an engine runs it in order on one core, or
//! speculatively on hundreds, and the results are the same to the byte.
//!
//! ```
//! use serde::{Deserialize, Serialize};
//! use warpsim_model::{Context, Event, Impossible, LpId, Model, Portable, Segment, Time, ensure};
//!
//! /// Two players return a ball a hundred times.
//! struct Rally;
//!
//! #[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
//! struct Ball {
//!     stroke: u32,
//! }
//! impl Event for Ball {}
//!
//! #[derive(Debug, Serialize, Deserialize, Portable)]
//! struct Player {
//!     expected: u32,
//! }
//!
//! const FLIGHT: Time = Time::from_ns(5);
//!
//! impl Model for Rally {
//!     type Lp = Player;
//!     type Event = Ball;
//!     type Observation = ();
//!     type Statistics = ();
//!
//!     fn seed(&self) -> u64 {
//!         1
//!     }
//!
//!     fn layout(&self) -> Vec<Segment> {
//!         vec![Segment { lps: 1, weight: 1, lookahead: FLIGHT }; 2]
//!     }
//!
//!     fn start(&self, cx: &mut Context<Self>) -> Player {
//!         if cx.me() == LpId(0) {
//!             cx.schedule(Time::ZERO, Ball { stroke: 0 });
//!         }
//!         Player { expected: cx.me().0 }
//!     }
//!
//!     fn handle(&self, player: &mut Player, ball: &Ball, cx: &mut Context<Self>) -> Result<(), Impossible> {
//!         ensure!(ball.stroke == player.expected, "stroke {} came out of turn", ball.stroke);
//!         player.expected += 2;
//!         if ball.stroke < 100 {
//!             cx.send(LpId(1 - cx.me().0), FLIGHT, Ball { stroke: ball.stroke + 1 });
//!         }
//!         Ok(())
//!     }
//! }
//! ```
//!
//! # The rules
//!
//! - States, events and observations are [plain owned data](Portable). The compiler checks that.
//! - `start` and the handler depend only on the model, the LP's state, the event and the [`Context`]. No clocks,
//!   no globals, no hash-map order, and `libm` for `ln` and `exp`.
//! - The model does not change, and an LP takes copies of its data, never the memory itself.
//! - `build` fills large tables, reads files and does any work that needs a thread. Handlers don't.
//! - All of an LP's state survives a trip through `serde`.
//! - So does every event, and one that is [packed](Event::pack) by hand comes back the same.
//! - `tally` and `finish` only add to the statistics, whose values survive that trip too.
//! - No two packets that are sent over [`Wires`] come to one port at one time, and a [hop](crate::FastPaths::hop) does what the handler would.
//! - Splitting a call of [`Advance`] changes nothing.
//! - [`Credits`] stay in their place, and a handler reads them only by their methods that take the context.
//!
//! `warpsim run --check-handlers` tests the rest. It builds the model twice, and repeats every `start` and every event
//! with the second, also with credits counted early. It repeats some events much later, and draws the result in two ways.
//! In other processes it repeats every call on the model as it was built, and notices what each writes outside its LP:
//! to a `static`, a thread-local, the model or its heap. Then it repeats every call in each state that such writes lead to.
//! At the end it runs all events again. A write is no fault, so a cache passes. A call that does something else is named.
//!
//! A cache is emptied after each call, so one that is slow to fill makes the check slow. A model is named as one that can't be
//! checked if, among 64 MiB of calls, caches of 64 KiB or more would be filled anew for over 16 GiB in all, or more than 32
//! calls can't be undone, as when they start a thread or read a file into the model. Such calls stay for the
//! next 64 MiB and may then count twice, so in a longer run fewer are enough.
//!
//! If no call writes, or the states run out, then no order of the run's calls changes what any of them does. For each
//! 64 MiB of calls it tries from 8 to 256 states, first those that change a byte which none has changed. It can't catch:
//!
//! - an input that is the same in all of those processes, but not elsewhere: a coarse clock, a file, the platform's `ln`,
//!   an environment variable that is not set here or that `build` reads, or by chance the order of a very small hash map;
//! - a call that differs only in a state which is not tried, such as one value of a counter that the run never has;
//! - a mistake in code that the scenario never reaches, or that only a speculative state does.
//!
//! Without the feature `allocator`, which parallel runs need, it can't see writes, and only repeats calls in other orders.
//!
//! `warpsim verify` finds most of those, by comparing a parallel run with a sequential one in a new process.
//!
//! Workers are forked, and have one thread each. Rayon's parallel iterators work there, on that thread. A `build` that
//! leaves a thread of its own running, or a handler that waits for ever, ends the run with exit status 1 and advice.
//!
//! Other mistakes can't change a result. No two events can have one place in the order, and [`Statistics`] can't
//! depend on order. An event that crosses a seam of the [layout](Model::layout) faster than the seam's
//! lookahead halts every run with the same diagnostic, and so does a panic in `start`, `handle`, `tally`,
//! `finish` or `conclude`. A panic in any other code of the model's, such as `anticipate` or an event's `Hash`, is no
//! verdict on the design: the run names that code, and ends with exit status 1, unless only a wrong guess led to it.
//!
//! At most 4,095 events in a row may take no time, so do all that is due at once in one handler. A run that passes that,
//! or another [limit](Impossible::limit), also ends with status 1.
//!
//! A handler may be shown a state that could never arise, because it is running ahead on a guess.
//! It need not cope: it returns [`Impossible`], panics or runs wild, and the engine works out whether the
//! guess or the design was wrong. `docs/tutorial-model.md` shows both, in a crate of its own.

// The derive names this crate as a model would.
extern crate self as warpsim_model;

mod change;
mod context;
#[doc(hidden)]
pub mod coverage;
mod credits;
mod design;
mod event;
#[doc(hidden)]
pub mod expectation;
mod impossible;
#[doc(hidden)]
pub mod kernel;
mod model;
mod output;
mod packed;
mod portable;
mod prefetch;
mod random;
mod rows;
mod scenario;
mod schema;
mod screening;
mod snapshot;
mod statistics;
mod table;
mod tie_order;
mod units;
mod wires;

pub use change::{Change, Divergence};
pub use context::{Context, Link};
pub use credits::{Credit, Credits, Moment};
pub use design::{Design, ModelUser};
use event::{Envelope, Key};
pub use event::{Event, LpId};
pub use impossible::Impossible;
pub use model::{FastPaths, Model, Segment};
pub use output::{Output, Summary};
pub use packed::Packed;
pub use portable::Portable;
pub use prefetch::{prefetch, prefetch_at, prefetch_one, touch};
pub use random::{Random, mix};
use rows::{Rows, TableSize};
pub use scenario::{FromScenario, Inputs, Invalid, Malformed, SharedBytes, TextPieces, Warning};
pub use schema::schema_of;
pub use screening::{Estimator, Screening};
pub use snapshot::in_bulk;
pub use statistics::{
    Convert, Distribution, Histogram, Intervals, Keyed, Max, Min, RealSum, Series, SeriesTable, SeriesTotal,
    Set, Statistics, Sum, Total, Upcoming,
};
pub use table::{Cell, Column, Table, TableId};
pub use tie_order::TieOrder;
pub use units::{Bandwidth, Bytes, Time};
pub use warpsim_derive::Portable;
pub use wires::advance::Advance;
pub use wires::group::{Group, Inlet, Kept, Payload, Until};
pub use wires::lanes::{Lanes, Track};
pub use wires::outbox::{Batch, Outbox};
pub use wires::outlet::Outlet;
pub use wires::packets::{Packet, Packets};
pub use wires::{Header, Hops, PORTS, Wires};
