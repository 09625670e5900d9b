# Jobs that fit no GPU passed, and others were too quick

**Found by** independent tests of inputs, of designs and of the admitted limits, and by a reading of the code.

**How it showed.**

- Without `parallel.sequence`, a job that needs 106 GB was given 64. The busiest experts' tokens, the copies of tokens for experts, the layer that is computed again and the output layer's results took no memory.
- The embeddings and the output layer were held, but never exchanged: 352 MB for 582.
- Two heads of keys on eight ranks were split in four, so a token took 494 µs where reading one head takes 1,311.
- Inference had no memory, so a search picked 803 GB of weights on each GPU. Its groups straddled racks in silence, and a pool with GPUs left over was refused.
- An A100 computed in FP8, at 452 TFLOP/s, and DeepSeek-V3 was served in 16 bits on any machine.

**Cause.** Time, messages and memory each had their own rule for a rank's share, and inference had none of training's checks.

**Fix.** [One account](../one-account-of-a-rank.md) serves all of them.

**Test.** Both laws of `laws_of_models.rs`, `the_busiest_experts_keep_more_activations`, which was an expected failure, and `gpus.rs`, in the network's tests.
