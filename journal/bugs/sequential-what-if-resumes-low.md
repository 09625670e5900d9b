# A sequential what-if printed `resumed` below its folder's last commit

**How it showed.** Found by an independent tester of the operator's tools. After `commit` at 240 µs, the same what-if with `--sequential` printed `resumed` at 200 µs. Its files were right.

**Cause.** A sequential run starts afresh from its parent's checkpoint, and only its `commit` lines were held against the floor.

**Fix.** That line is left out if it is below the floor.

**Test.** `stores::nor_does_it_say_that_a_what_if_resumes_from_there`.

**Cost.** None.
