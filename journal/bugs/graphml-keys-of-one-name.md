# GraphML from networkx was refused if an attribute had two types

**Found by** an independent test of the readers. The refusal of two columns for one quantity caused it, so 0.2.0 did not have it.

**How it showed.** Latencies of 500 and 12.5, written with `named_key_ids=True`, gave "both `latency_ns` and `latency_ns` may be the column".

**Cause.** networkx declares a key for each type, and the reader made an attribute of each key. Keys with defaults did the same under any ids.

**Fix.** Each `data` element gives one attribute, and a default counts only where its name has none yet.

**Test.** `graphml_keys_of_one_name_are_one_attribute`, which failed before the fix.

**Cost.** None.
