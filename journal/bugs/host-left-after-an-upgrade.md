# After an upgrade, a host whose connection had dropped could not be stopped

**How it showed.** Found by an independent check. A new build was installed under a launched run, one connection dropped, and the launcher got SIGTERM. That host went on, and the launcher did not name it.

**Cause.** The command that attaches to a host compared `job.json` with its own build, and so never tried.

**Fix.** It compares it with the launcher's build. It only passes lines on, so its own does not matter.

**Test.** `launch_commands::a_host_is_stopped_though_another_build_has_been_installed_since_its_connection_dropped`.

**Cost.** None. A build that can't read the launcher's first line still can't attach, and the launcher then names the host.
