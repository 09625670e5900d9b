# An earlier run's folder took a run past `--until`

**How it showed.** Found by an independent test of the operator's tools. A machine that was added at SIGHUP had an old folder of the design, and the run went on to its time. A fresh launch answered `--until` with an old whole result. Both had status 0.

**Cause.** The launcher looked for another run only while it had no commit, and never in a verdict.

**Fix.** A host refuses to take part if its folder is past `--until` and the run is under way, or if it has a verdict past that time and its launcher has no commit. If one gets in all the same, the launcher refuses its commit.

**Test.** `latecomers` in the cluster suite.

**Cost.** Such a machine is left out until its folder is moved. An old folder that is not past `--until` still raises the floor.
