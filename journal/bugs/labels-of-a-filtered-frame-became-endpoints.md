# The labels of a filtered frame became endpoints

**Found by** an independent test of the readers.

**How it showed.** A job of 3 ranks ran on 6 or 7 endpoints.

**Cause.** Only labels that count from 0 or 1 were known.

**Fix.** Under a heading of one name, rows that all have two numbers are refused.

**Tests.** `the_labels_of_a_filtered_frame_are_not_taken_for_endpoints`.

**Cost.** Two endpoints in every row need no heading, or one behind `#`.
