# S1: whoever made the folder first was sent the secret

**How it showed.** Another user made `--out` on one machine and listened at `hosts/1/control/socket`. The host sent them the run's
secret. A secret's file that they had planted was accepted too.

**Cause.** Nothing asked whose a folder, a socket or a secret was.

**Fix.** Both ends of the control socket check the peer's user. A folder is refused unless it and the run's files in it are the
user's or root's, and no other user's link leads to it (`store/src/own.rs`). A secret's owner and mode are checked on the open
file, and it may not be a link.

**Test.** `folders/other_users.rs`: `a_host_sends_its_secret_to_no_other_users_socket`,
`a_secret_that_another_user_planted_is_refused`, `a_folder_that_another_user_made_or_points_to_is_refused`.

**Cost.** A colleague's run can't be resumed in place: copy it. A file system that shows a user's new files as somebody else's,
such as NFS that squashes users, can't hold a run.

**Checked independently.** The script again; a second user verified, explained, copied and branched from a run, and own links led to it. It held.
