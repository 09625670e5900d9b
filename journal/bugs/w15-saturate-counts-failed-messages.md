# W15: `saturate` took failed messages for carried load

**How it showed.** It said that an incast carried 0.25, where the link takes 0.067 and 73% of the messages failed.

**Cause.** The backlog was the `pending` messages, and one that the transport gives up leaves those.

**Fix.** The backlog is all that was sent and not delivered. Failures at one hot link among many are too few to show in
it, so where no link is lossy or goes down, a load is also too much if the failures exceed 2% of what one link can
carry. A first try counted any failure at all: one message in 30,000 then halved the answer.

**Test.** `messages_that_fail_are_not_carried_load` in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** The limit of a design that drops messages is lower. With lossy links or outages, one hot link's failures count
only through the backlog.

**Checked independently.** A sound design, and one with a dead router, have the limits that they had before.
