# Long sequences trained 9% too fast

**Found by** the comparison with Llama 3's report. With 131,072 tokens a GPU had 0.962 of the first configuration's operations a second, where the report has 0.884.

**Cause.** A backward pass took twice the forward one throughout. But FlashAttention keeps no scores, and computes them again. Its benchmark script counts the backward pass as 2.5 times the forward one.
MFU leaves that work out, so it falls as attention's share grows.

**Fix.** The backward pass has the time of those scores, and `flops_per_rank` does not count them. Nothing was fitted, and the ratio is now 0.898. The scenarios were written afresh from the manual's description.

**Test.** `long_sequences_get_fewer_operations_a_second_than_short_ones_as_in_llama_3s_report`, which was an expected failure. Six tests with exact times of computing have the new term.

**Cost.** Every training job takes longer: `examples/llama3.toml` by 1.9%.
