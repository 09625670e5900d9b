# Jobs were not those that were asked for

**Found by** independent tests of the network model. Each test is in `crates/network/tests/network/jobs_as_asked.rs`, and was seen to fail first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `deepseek-v3` had 28,672 operations for a pair of tokens, and its shape needs 81,920. | A pair cost 4 × `hidden`, which holds only if the heads share out `hidden`. | The preset has its heads' width, 192 + 128. | `a_pair_of_tokens_costs_what_the_presets_heads_need` |
| Writing out its `hidden` made it 14% faster. | That key dropped the preset's `attention_weights`. | Only `kv_heads`, which describes another attention, does. | `writing_out_a_value_of_a_preset_changes_nothing` |
| An inference job with 8 `endpoints` ran on 12. | `prefill` was selected from the rest of the network. | It and `decode` are drawn from `endpoints`, and refused outside them. | `an_inference_job_keeps_to_its_endpoints` |
| An entry with `after` began at time zero where the named one had no part. | The `start` of an entry that was passed over was dropped. | Those are added to the follower's first timers. | `an_entry_waits_for_the_starts_of_those_that_it_follows_and_has_no_part_in` |
| With four planes a Chakra send ended after a quarter of its message. | It was timed at the rate of all planes. | A pinned flow has its own planes' rate, and flows to different ranks share the NIC's. | `a_chakra_send_lasts_as_long_as_the_planes_that_it_takes_need` |

`a_chain_of_entries_passes_over_those_that_an_endpoint_has_no_part_in` expected the dropped `start`. Two of its three exact times are now later by that microsecond.

**Cost.** These figures move. A scenario whose `prefill` or `decode` lay outside its `endpoints` is refused.

Congestion still did not lengthen a Chakra send. [Its fix](congestion-never-lengthened-a-chakra-send.md) replaced the timing by planes above.
