# A host of 0.1.0 was said to have another secret

**How it showed.** Found by an independent test of the operator's tools. It had the same one, so the advice could not help.

**Cause.** Its certificates begin after the fixed time that they are now checked against, and any invalid certificate was put down to the secret.

**Fix.** One that is not yet valid is put down to the version.

**Test.** `a_certificate_that_is_not_always_valid_is_another_versions`. The case was run again with 0.1.0 itself.

**Cost.** None.
