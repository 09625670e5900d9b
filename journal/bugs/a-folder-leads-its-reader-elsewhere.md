# A colleague's folder led its reader to files outside it

**Found by.** An independent test of the guards on folders.

**How it showed.** `large_files` in a `job.json` named the reader's private file, and `report` quoted a cell of it in the colleague's page. `explain` made receipts through a link that had come in an archive.

**Cause.** A large trace was hashed as it was parsed, so the parser's complaint came first. A link to a subfolder was followed if it was the reader's own, as any is once it has been unpacked.

**Fix.** `own::inside` is the guard for a part of a folder: a run's subfolders, and the runs that a sweep or a search lists. Every reader gets its job from `claim::job_in`, which applies it, and refuses another user's job that names a third's private file.
A validated job's large file must be a plain file, and is hashed in full before the same open file is parsed. A job that has no hash for it is refused.

**Test.** `folders/provenance.rs`: `a_large_file_is_not_parsed_until_its_hash_has_been_checked`, `another_users_job_leads_to_no_file_that_is_closed_to_them`, `no_linked_subfolder_is_followed_though_the_link_is_the_readers_own`.

**Cost.** Each launched host, `verify` and `explain` read a text trace of over 256 MiB twice. That was not timed. A folder whose `tables` or `hosts` is a link is now refused by its readers, as it already was by `run`.
