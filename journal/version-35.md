# Version 35 of the network model

A NIC with connections now keeps a waiting one as a seed, and a message of one packet needs none: see [short messages](short-messages.md). Fewer timers are set.
So `end_time_ps`, which may be a timer's, moves where a NIC has many connections or such messages. Under `uet` and `roce` among credit routers, where timers are events, the digest moves too. No figure under `network` does.

All four kept results were made again with `--sequential`, side by side on a crowded machine, in 7 to 9 minutes each. Only their `model_version` changed.
