# Journal

Each entry records one design decision: the problem, the options with their measurements, the choice, and the guesses that
proved wrong. An entry describes the code as it was then, and may name files that have since gone. For how things are
now, see [the architecture](../docs/architecture.md).

Some things that the entries take for granted:

- **The main job** is [`scenarios/corvane.toml`](../scenarios/corvane.toml), a dragonfly of 250,240 routers and endpoints. `corvane-1k` and
  `corvane-19k` are smaller versions of it, and `corvane-wide` and `corvane-long` larger ones. `aurora-day`, `fugaku-faults` and `llama-24k` are
  large workloads with uneven traffic, which [`scenarios/large/make.py`](../scenarios/large/make.py) writes. The other benchmarks are in [`scenarios`](../scenarios) too.
- **Earlier versions** are named by commit. Most comparisons are with one of three: `09e5b04`, the first to run the main job on a cluster;
  `47b31c8`, from before workers stole each other's work; and `8592cfd`, from before lanes, Ethernet and training jobs.
- **An aim**, or a target, is a figure that we set ourselves before doing the work. Entries give it beside the result, so that a miss shows.
- Runs **in turn** alternate between two versions on the same machine, so that both meet the same noise.
- [The glossary](../docs/glossary.md) has the other terms.

## The Time Warp kernel

- [What we take from the field](reading.md): the papers behind the design, and the ideas that we left out.
- [One order of events](event-order.md): a 128-bit key breaks ties in the same way on any number of workers.
- [GVT, and the end of a run](gvt.md): reports follow the events down ordered routes, so a round takes one exchange.
- [How state comes back](state-saving.md): snapshots, although an undo log and reverse handlers were faster.
- [Cancelling lazily](cancellation.md): what an undone event sent is cancelled only if it is not sent again.
- [What suspension saves](suspension.md): no time, but it lets a model check its invariants.
- [How far to run ahead](window.md): five rules for the window of optimism, and why each fell short.
- [A window that opens in the tail](window-rule.md): the rule that followed those, and a bound on storms of rollbacks.
- [Verdicts that depend on the scenario alone](verdicts.md): a limit of the machine is never reported as a bug of the design.

## Speed on one machine

- [The first version that does the whole job](first-version.md): the figures that we started from.
- [The first work on speed](speed.md): caches, bytes and waiting, none of which helped the main job.
- [The cost of a safe event](safe-events.md): a calendar queue against a heap and a B-tree, and the size of a block.
- [Workers that steal blocks](work-stealing.md): no round waits for one slow core.
- [More workers than cores](seats.md): they take turns, and the work is divided for the cores.
- [One heap for a host's workers](shared-heap.md): how separate processes can run each other's blocks.
- [State that is safe to move](portable-state.md): the compiler refuses state that belongs to one process.
- [Blocks that follow the load](blocks.md): hot blocks are split, and cold ones merged, as a run goes on.
- [Lanes, and one hop written once](lanes.md): events of one kind run together, through the model's only handler.
- [Keeping a block's memory together](locality.md): a turn's time goes by the pages that it touches, so each block has a zone of the heap.
- [Hops that have a choice, or have to wait](congested-hops.md): cheaper routing and queues under congestion.
- [Time and memory that do not grow](memory.md): a long backlog is generated again and not stored.
- [Tables larger than memory](rows.md): rows are sorted on disk, and checkpoints only list them.

## Speed on many machines

- [Events on the wire](wire.md): how events are compressed, and where a round's time goes.
- [Direct links, or relaying over a grid](relaying.md): direct links win up to about 64 hosts.
- [How many machines](large-clusters.md): the runs on 400 and 800 cores.
- [Half the bytes, and spares](more-machines.md): why fewer bytes did not make clusters faster, and why some hosts are left idle.
- [Making machines pay](machines-that-pay.md): groups are dealt out to hosts, and measured rounds decide how many hosts work.
- [What a round among VMs waits for](stolen-time.md): the VMs that lose time to their neighbours, so those are the spares.
- [Moving work](balance.md): when a slow host or an uneven load is worth a new epoch.

## Surviving failures

- [etcd as the one authority](one-authority.md): anyone may compute, and only etcd decides what is announced.
- [A commit on most hosts](most-hosts.md): why two old disks can't take a commit back, and why we keep etcd.
- [Slurm, signals and sweeps](slurm.md): a signal only hurries the next checkpoint.
- [Runs that share machines](shared-machines.md): ports, secrets, and hosts of other runs.

## The network model

- [How few events a packet can cost](router-events.md): a port books a packet's departure ahead, so a hop takes two events.
- [Priority classes](priority-classes.md): a copy of every virtual channel for each, at no cost to a scenario that has none.
- [What UGAL compares](ugal.md): how it draws an intermediate router, and its default bias.
- [Detours around dead links](detours.md): they always arrive, never deadlock, and cost little to find.
- [Ethernet](ethernet.md): few events a packet, and how the last case came to agree with htsim.
- [Jobs, servers and planes](jobs.md): one executor for all jobs, and how well real machines can be predicted.
- [Replaying traces](traces.md): one graph for all formats, and an account of any schedule that can't finish.
- [Kinds that another crate can add](kinds.md): built-in topologies, rules and patterns use the same traits as a user's.

## Helping the user

- [One comment for the editor, the reference and the error](schema.md): all three come from a key's doc comment.
- [Not misleading the user](not-misleading.md): ignored keys, failed runs and the progress bar.
- [Warnings that can be trusted](warnings.md): how saturation and unsteady windows are recognised.
- [A window for each run](measuring.md): steady states, warnings that name the cause, and partial results.
- [Finding a network's limit](saturation.md): the growth of a backlog decides, so overloaded runs can stop early.
- [Finding the root of a delay](explain.md): a replay follows back-pressure to its source.
- [What-ifs](what-if.md): a checkpoint of one scenario is converted into that of another.
- [The report](report.md): a million links on one page that opens offline.
- [Documents that can't go stale](documents.md): the tests type the guides' commands, and compare what they print.

## Testing

- [The seeded simulation test](simulation-test.md): the real engine in one thread, where a seed decides every interleaving.
- [Random scenarios](random-scenarios.md): parallel against sequential runs of the real program.
- [Fuzzing](fuzzing.md): bad input, hostile connections and the ends of virtual time.
- [What the fault campaigns found](fault-findings.md): each bug, and why the other tests had missed it.
- [The fault campaigns on earlier versions](earlier-campaigns.md): what was run, on which commit.
- [Tidying](tidying.md): what trying to add a topology and to replace GVT showed; names, optional features, the engine's size and the time of the tests.

## Designs that were replaced

- [The first recovery protocol](recovery.md), which had its own election and quorums.
- [The first use of etcd](etcd.md), which kept it off the critical path.
- [Credits that are counted late](cheaper-events.md), with a second, faster copy of the router.
- [A routing rule in one file](routing-rules.md), before other crates could add one.
