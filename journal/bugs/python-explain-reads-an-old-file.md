# Python's `explain` gave the answer to another question

**How it showed.** `explain(run, slowest=5)` gave the two slowest messages, because another call had asked for those meanwhile.

**Cause.** It read `explanation.json` after the program had ended. That file is the last caller's, and in a folder that can only be read it is not written at all.

**Fix.** It takes what the program prints with `--json`.

**Test.** `test_an_explanation_answers_its_own_call_whatever_the_folder_holds`.

**Cost.** None.

**Checked independently.** A folder that can only be read gave the right answer and a warning, and a run that is not over gave `BadInput`.
