# Journal

One entry for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

- [What we take from the field, and why](reading.md)
- [One order of events, and how they are cancelled](event-order.md)
- [GVT, and the end of a run](gvt.md)
- [How state comes back](state-saving.md)
- [How far to run ahead](window.md)
- [A window that opens in the tail, and a bound on storms](window-rule.md)
- [Cancelling lazily, and sending at once](cancellation.md)
- [What suspension saves](suspension.md)
- [One heap for a host's worker processes](shared-heap.md)
- [State that is safe to move](portable-state.md)
- [The seeded simulation test](simulation-test.md)
- [How few events a packet can cost](router-events.md)
- [What UGAL compares](ugal.md)
- [Detours that always arrive, never deadlock, and cost little](detours.md)
- [Recovery with etcd as the one authority](one-authority.md)
- [A commit on most hosts, and a leader that can be blamed](most-hosts.md)
- [etcd: never restart a member, and keep it off the critical path](etcd.md) (replaced)
- [Recovery: anyone may compute, and only a quorum may announce](recovery.md) (replaced)
- [The first version that does the whole job](first-version.md)
- [What the fault campaigns found](fault-findings.md)
- [The fault campaigns on earlier versions](earlier-campaigns.md)
- [Fuzzing, strangers and the ends of time](fuzzing.md)
- [The first work on speed](speed.md)
- [The cost of a safe event: streaks, the queue and the size of a block](safe-events.md)
- [Workers that steal blocks](work-stealing.md)
- [Blocks that follow the load](blocks.md)
- [Credits that are counted late, and cheaper events](cheaper-events.md) (replaced)
- [Lanes, and one hop written once](lanes.md)
- [Moving work: slow hosts, uneven load and busy neighbours](balance.md)
- [A routing rule in one file](routing-rules.md) (replaced)
- [Kinds that another crate can add](kinds.md)
- [Hops that have a choice, or have to wait](congested-hops.md)
- [One comment for the editor, the reference and the error](schema.md)
- [Not misleading the user: ignored keys, failed runs and the progress bar](not-misleading.md)
- [Verdicts that depend on the scenario alone, and mistakes that a model can't make](verdicts.md)
- [Ethernet: few events a packet, and one case that missed](ethernet.md)
- [Finding the root of a delay, from outside the model](explain.md)
- [Replaying traces](traces.md)
- [Events on the wire, and where a round's time goes](wire.md)
- [Direct links, or relaying over a grid](relaying.md)
- [How many machines: the runs on 400 and 800 cores](large-clusters.md)
- [Half the bytes, overlapping rounds and spares, and why clusters got no faster](more-machines.md)
- [Making machines pay: dealing, measured rounds and cheaper checkpoints](machines-that-pay.md)
- [Slurm, signals and sweeps](slurm.md)
- [The report: a million links on one page](report.md)
- [Tables larger than memory](rows.md)
- [Tidying after the speed work](tidying.md)
- [Utilisation in the measuring window, and warnings that can be trusted](warnings.md)
- [A window for each run, warnings that name the cause, and partial results](measuring.md)
- [Time and memory that do not grow with a run's length](memory.md)
- [Runs that share machines: ports, strangers and secrets](shared-machines.md)
- [Jobs, servers and planes, and how far real machines can be predicted](jobs.md)
- [Random scenarios](random-scenarios.md)
- [Finding a network's limit with short runs](saturation.md)
