# A preset's batch ignored its schedule

**Found by** independent tests of designs and of the presets.

**How it showed.** DeepSeek-V3 was slower on 3,584 GPUs than on 3,072, since an odd number of micro-batches dropped DualPipe. Llama 3 405B needed 84 GB on 8,192 GPUs, and 129 GB on 8,960.

**Cause.** The batch was rounded only to the replicas, and no output named it or the schedule.

**Fix.** It is [rounded to what the schedule needs](../one-account-of-a-rank.md#a-presets-batch), and `check` prints both. With fewer than two micro-batches for each stage, DualPipe still gives way to 1F1B.

**Test.** `a_preset_rounds_its_batch_to_what_its_schedule_and_the_memory_need`.
