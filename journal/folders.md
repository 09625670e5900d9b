# One way into a folder

**The problem.** 0.3.0 had good guards against other users' links and pipes, but each caller had to use them, and three lists said which names to check. A sweep's `dealt`, its `.table`, `trace`, the stores that are only read and
the Python package had each been forgotten. [The bugs](bugs/other-users-links-and-files.md) came from independent tests as two users.

**The design.** `crates/files` has the calls of `std::fs`, and `crates/clippy.toml` forbids the plain ones in shipped code.

- Each call walks its path with `openat(O_PATH | O_NOFOLLOW)`, and checks each step once it is open. Another user's link leads only to that user's own things.
- A command *enters* a folder once. Beneath it no link is followed, not even the user's own, since whoever unpacks an archive owns its links. Only their own link in a path that they name leads out of it. In a folder to work in, all must be the user's. In one to read, the subfolders must be its owner's.
- The call then goes to the C library. If another user could change any folder on the way, its path is `/proc/self/fd/N/NAME`, which leads to what was checked. Otherwise it is the path as given.
- Inputs that a user names, and `/proc`, go through `outside`, which has the plain calls for reading only.

| option | why not |
| --- | --- |
| A handle type that is passed everywhere, as `cap-std` has | It is the stronger form, since a folder that nobody has entered could not be named at all. But paths cross processes, messages and settings in about 100 files. Here such a folder still has the rules for other users' links and for pipes. |
| `openat2` with `RESOLVE_BENEATH` and `RESOLVE_NO_SYMLINKS` | It does not say whose the folders on the way are, which the planted checkpoint needs, and older cluster kernels lack it. |
| `renameat`, `unlinkat` and so on, always | The fault tests make calls fail by their paths in the C library. They would have passed with no fault injected. |
| Refusing any folder that has a link or another user's file in it | `--out .` may have a user's own links beside the run, and a colleague may have drawn its report. |
| Checking around `object_store`'s `LocalFileSystem` | It makes missing folders and opens files by itself. `store/src/disk.rs` takes its place, and a relative path no longer needs `/proc/self/cwd`. |

**What failed.** At first nothing could be written through another user's link, so `report` failed on a colleague's `latest`, which leads to their own run. And a reader took only the owner's files, which would have refused the explanation that a colleague may add.

A link at a receipt's name kept a launcher restarting its host, which the law found. It is now replaced. And another user's file among a launcher's records counted as lost, so that folder is still checked whole at the start, as a host's is.

**A checkpoint names its job.** A hash of the scenario and the build is in each checkpoint file and piece, under its checksum. A trailer, as a shared store has, would not have gone along on the wire or onto a sweep's shelf.
`verify` reads any job's files, since its replay says how they differ. Commit records have none. Another job's record in a host's folder stops the run with status 1, when the digest that is computed again differs.

**The law** is `tests/folders/traps.rs`. It watches a command with `strace`, and puts another user's link and then a pipe at each name that it saw. The link leads to a private twin of the folder, which `inotify` watches.

**Cost.** About three system calls for each step of a path, on every call. That was not timed. A checkpoint file has 16 bytes more.
