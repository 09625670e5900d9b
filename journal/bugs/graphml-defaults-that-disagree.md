# Of two GraphML defaults, the first won

**Found by** a reading of the code.

**How it showed.** Two keys of one name with different defaults gave no message.

**Cause.** A default was skipped once its name had a value.

**Fix.** An element that needs such a default for its kind, latency or bandwidth is refused.

**Tests.** `graphml_keys_of_one_name_must_agree_on_a_default_that_is_used`.

**Cost.** None.
