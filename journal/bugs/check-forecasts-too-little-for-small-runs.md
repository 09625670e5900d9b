# `check` forecast too little memory for small runs

**How it showed.** It said 15 MB of `corvane-1k`, whose sequential run takes 32. The check of the promises allows a factor of two (P89).

**Cause.** It allowed 10 MiB for the program, but the smallest run takes 17 MB by the time it has written its files.

**Fix.** The forecast is 10 MiB higher. What each worker adds is as it was.

**Test.** `memory_estimate::check_predicts_memory_within_a_factor_of_two`, in the kernel suite, now has that scenario as it stands.

**Cost.** None.

**Checked independently.** The sequential runs of all nine `examples/*.toml` take 0.8 to 1.9 times the forecast, in release and development builds. The most is `ai-cluster`'s.
