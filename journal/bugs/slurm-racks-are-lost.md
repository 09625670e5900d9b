# Slurm nodes with some names had no rack

**How it showed.** Found by an independent test of the outside services. With `gpu_a[1,3,5]` or `node[097-102]` under a leaf switch, one rack held all copies of a file, in silence.

**Cause.** A library misread those lists, and its errors were dropped. So was any failure of `scontrol show topology`.

**Fix.** The hosts file's reader expands them, and a list that it can't read ends the run. An outage of the controller is waited out for two minutes. Any other failure of `scontrol` is reported with what it costs, since a site may hide its topology.

**Test.** `nodes_with_underscores_or_padded_numbers_have_their_racks`, and `slurms_topology_is_waited_for_while_its_controller_is_away` in the folders suite.

**Cost.** None. One dependency has gone.

**It caused a bug.** With `SLURM_TOPO_LEN` set, `scontrol` cuts its lines, and the job failed, as an independent test found. That variable is now kept from it, which the second test checks.
