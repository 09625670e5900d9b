# A whole step on 131,072 GPUs

**The question,** written before the run. Does `step-131k` run to its end in 2 GiB a core while its host is killed every five minutes, how long does it take, and do its windows match the sequential engine?
Slices can't say whether memory or the cost of a checkpoint grows over 444 billion packets.

**Where.** On paper, one 32-core machine needs about 5,000 s: 1,400 for the bursts and 3,600 for the rings. 25 eight-core VMs need over 7,000 s, since the rings must be cut: 1.3 million exchanges of 3.5 ms, and the bursts' frames at 70 MB/s.
So it runs on one VM with 32 cores and 64 GiB that does nothing else, which costs about 60 core-hours.
