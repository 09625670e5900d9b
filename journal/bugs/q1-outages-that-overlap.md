# Q1: `outages` showed a link as repaired while another fault held it down

**How it showed.** With two faults on one link, from 1 to 5 µs and from 3 µs on, the table said that the link came back
at 5 µs.

**Cause.** It had a row for each fault, and not for each time that the link went down.

**Fix.** A port's outages are merged where they overlap or touch, as the timetable is made.

**Test.** `failures::faults_that_overlap_make_one_outage`, in the network suite.

**Cost.** The table has fewer rows in such runs. No event changes.

**Checked independently.** 60 overlapping timetables held.
