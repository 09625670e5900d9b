# A sequential what-if printed `resumed` below its folder's last commit

**How it showed.** Found by an independent check. After `commit` at 240 µs, the same what-if with `--sequential` printed `resumed` at 200 µs. Its files were right.

**Cause.** A sequential run starts afresh from its parent's checkpoint, and only its `commit` lines were held against the floor.

**Fix.** That line is left out if it is below the floor.

**Test.** `stores::a_sequential_what_if_prints_no_resumed_line_below_its_folders_last_commit`.

**Cost.** None.
