# A report on a colleague's folder failed

**How it showed.** Found by an independent check. Under the default `umask`, `warpsim report` on another user's run ended with "Permission denied", although the guide allows it.

**Cause.** The page could only go into the first run's folder.

**Fix.** If the user may not write there, the page is a new file in the working folder, or else in `TMPDIR`. Its path is printed as before, and Python returns that path.

**Test.** `the_report_on_a_colleagues_folder_is_written_elsewhere`, in `crates/warpsim/tests/folders/other_users.rs`.

**Checked independently.** In a sticky folder that all may write in, the owner's page could not be replaced: "Operation not permitted". The page now goes elsewhere then too: `the_report_on_a_sticky_folder_that_holds_a_colleagues_page_is_written_elsewhere`.

**Cost.** Each such report leaves one more file, since none is replaced.
