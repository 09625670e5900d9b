# The guards refused a user's own paths, and let a colleague's sweep in

**Found by** independent tests of [the one way into a folder](../folders.md). 0.3.0 had only the last.

| how it showed | cause | fix |
| --- | --- | --- |
| With a run in `.` and the user's link `scratch` beside it, `--from . --out ./scratch/x`, `trace . --out scratch/t` and a `TMPDIR` there were refused. | No link was followed beneath the run that is read. | The user's own link is followed if the path of a folder that they named has it. Any other user's link from there on is refused. |
| In a user namespace, `trace --out /dev/stdout` and `/dev/null` were refused. | Root's files seem to be nobody's there. | A link or a device in `/dev` itself is root's if it has the owner of `/proc`, and others can't write in `/dev`. Trusting that owner everywhere would have trusted all other users. |
| Python could read no run from a closed working folder, or one that can't be listed. | It opened `.` for a full path too, and listed a folder to look for a name. | It does neither. |
| A colleague's `sweep.json` in a run had `report` draw that sweep. | Anybody's plain file is read, and this one has no receipt. | It, `ranking.json` and `saturation.json` must be the folder's owner's. |

**Tests.** The last two of `tests/folders/named_paths.rs`, the last of `tests/folders/provenance.rs`, and the last of `python/tests/test_files.py`.

**What is left.** In a user namespace, root's links outside `/dev` still count as another user's. Give the real path.
