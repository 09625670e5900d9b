# A guest missed the end of a launched run

**How it showed.** Found by the independent check, in 2 runs of 3. The launcher exited with 0. The guest said that the files could not be fetched, and exited with 1 after 120 s.

**Cause.** A launcher stops all its hosts once it has the files and one host has finished. It knows nothing of guests, so it stopped the leader while that was waiting for one.

**Fix.** Once a launched run is over, a host that is told to stop serves its guests first. The launcher still kills its commands after 3 s, so a guest whose fetch fails ends too, and names the hosts that have the files.
The launcher could have waited for the leader, but then any frozen host would cost 10 s, also in runs without guests.

**Test.** `hung_files::a_launched_host_that_is_told_to_stop_still_gives_a_guest_the_files`, and `a_guest_that_is_too_late_for_the_files_of_a_launched_run_says_who_has_them`.

**Cost.** A slow guest delays the launcher's exit by up to 3 s. If the only copy is lost while a guest fetches it, the listed hosts compute it again without that guest.
