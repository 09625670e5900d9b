# An edge list's heading `router1,router2` became a link

**How it showed.** Found by an independent check. A star of three links ran with four, and no warning.

**Cause.** A line was a heading only if neither field could be read as a router.

**Fix.** A first line of just two routers that are spelt with letters is refused, if there are other lines and none of them spells a router so. Taking it for a heading would be a guess too.

**Test.** `graphs::a_first_line_that_may_be_a_heading_or_a_link_is_refused`, in the network suite.

**Cost.** A file that meant such a line as a link must be edited.

**Checked independently.** The heading still became a link above rows like `r0,r1`, or with a trailing comma. Both are refused now.
