# A packet that was sent on a wrong guess got no anti-message

**Found by** an independent test of models of one's own.

**How it showed.** A parallel run of a model that kept all the rules had another result than the sequential one.

**Cause.** The key of a packet or credit comes from its link and its time, and not from its sender's count of sends. So on a wrong guess two different events can have one key,
though in the true run none do. The engine held unconfirmed sends and far-off events in maps by key, where the second replaced the first, and an anti-message named only a key.

**Fix.** Both now hold any number of events with one key. An anti-message has a 64-bit hash of its event, and cancels only an event that has it. An LP does not speculate on the second of two
such events, since one is sure to be cancelled, or else to halt the run. That goes for credits too. A batch on the wire may now hold one event many times, so its tables are padded to a bit for each row, which bounds what a frame can expand to.

**The network model** can't meet it, by a reading of its code. Each packet books a stretch of its link of its own, a link's booking never goes back in any state, and credits are numbered by their output.
A build that reported two events with one key at an LP saw none in some dragonfly runs with unbounded optimism. That is no proof.

**Tests.** `no_optional_method_and_no_key_that_is_reused_on_a_wrong_guess_changes_how_a_run_ends`, over 6,000 seeds, and one of the codec.

**Cost.** Eight bytes and one hash for each anti-message.
