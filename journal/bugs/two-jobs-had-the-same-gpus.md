# Two jobs each had all of the same GPUs

**Found by** an independent test of designs.

**How it showed.** Two jobs with no `endpoints` computed for 3.17 s on one GPU within 2.83 s, and nothing warned.

**Cause.** Each entry was checked by itself.

**Fix.** Training, inference, and Chakra's and SimAI's traces say which GPUs they take. Two that have one in common get `shared_gpus`, unless one follows the other.

**Test.** `jobs_that_can_compute_at_once_on_one_gpu_have_a_warning`.
