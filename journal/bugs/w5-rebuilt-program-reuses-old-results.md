# W5: a rebuilt program gave the old code's results

**How it showed.** After a routing rule was edited and the program rebuilt, `run`, `sweep` and `--from` gave the old results, and
a resumed run gave what neither build gives.

**Cause.** A job knew only the model's `VERSION`, which a user's edit does not change.

**Fix.** `job.json` names the build, and `run`, `host`, `verify` and `explain` refuse another's folder. A what-if of it starts
from zero. Checkpoints are saved under `<fingerprint>-<build>`, so no other build finds them, wherever they are copied. The
folders of a sweep's runs, beginnings and probes are named for the build too, and are checked before their results are used. A
launched host must have its launcher's build.

**Test.** `folders/other_runs.rs`: the two tests of `another_build`, `a_launcher_refuses_hosts_of_another_build`, and
`a_sweep_does_not_take_another_scenarios_result_for_one_of_its_runs`.

**Cost.** Any rebuild, even one that changes no model, starts afresh, and so do the folders of earlier versions. `report` draws no
charts from another build's checkpoints. `job.json`, the names in `hosts/<i>` and `runs`, and the launcher's first line have
changed. Each command hashes the program once.

**Checked independently.** The script again, and copied, moved and read-only folders. It held.
