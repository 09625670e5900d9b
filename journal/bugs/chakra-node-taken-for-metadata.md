# A Chakra file with no metadata lost its first node

**How it showed.** Found by an independent check. A trace whose files lacked their first record ran without its allreduce, with status 0 and no warning.

**Cause.** Protobuf leaves out an id of 0, and skips fields that it does not know. So node 0 could be read as metadata.

**Fix.** A first record that has a node's type, duration or attributes is refused.

**Test.** `a_first_node_is_not_taken_for_missing_metadata`, in `crates/network/tests/network/chakra.rs`.

**Cost.** None. No sound trace's result changes.
