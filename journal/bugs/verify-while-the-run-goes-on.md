# `verify` objected to a sound run that went on meanwhile

**How it showed.** Found by an independent check. The run was taken to a later `--until` during the replay, and `verify` said that `partial.json` differed.

**Cause.** It read the file's time before the replay, and its text afterwards.

**Fix.** It reads the file once.

**Test.** `verify::a_run_may_go_on_while_its_partial_result_is_verified`.

**Cost.** None.
