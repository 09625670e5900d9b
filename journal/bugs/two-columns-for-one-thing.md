# Of two columns for one thing, one was dropped in silence

**Found by** an independent test of the readers.

**How it showed.** Under `start_ps,source,destination,bytes,time_ps`, where the last is a duration, 1 ms of traffic became a burst of 3 µs.

**Cause.** The guide's own spelling of a name won over any other, though the guide says that two such columns are refused.

**Fix.** `Column::candidates` has no such preference for a quantity, in any table or graph.

**Checked independently.** The first fix had none for any column. That refused `rank,endpoint,host` and `size,probability,cdf`, whose other names mean other things.
It also showed that a heading in a comment was dropped in silence if it named a column twice, which is now refused.

**Test.** `a_list_of_messages_that_might_be_misread_is_refused`. One case of another test had `size` beside `bytes`, and now has `size_class`.

**Cost.** Such a file must have one of the two renamed.
