# Journal

Each entry records one design decision: the problem, the options with their measurements, the choice, and the guesses that
proved wrong. An entry describes the code as it was then, and may name files that have since gone. For how things are
now, see [the architecture](../docs/architecture.md).

| for | see |
| --- | --- |
| why the simulator works as it does | [The engine](#the-engine), [Surviving failures](#surviving-failures) |
| what made it faster, and what did not | [Speed](#speed) |
| why the simulated network behaves as it does | [The network model](#the-network-model) |
| warnings, sweeps, estimates and the report | [Helping the user](#helping-the-user) |
| how it is checked, and what that found | [Testing](#testing), [Bugs](#bugs) |
| what is no longer there | [Designs that were replaced](#designs-that-were-replaced) |

Some things that the entries take for granted:

- **The main job** is [`scenarios/corvane.toml`](../scenarios/corvane.toml), a dragonfly of 250,240 routers and endpoints. `corvane-1k` and
  `corvane-19k` are smaller versions of it, and `corvane-wide` and `corvane-long` larger ones. `aurora-day`, `fugaku-faults` and `llama-24k` are
  large workloads with uneven traffic, which [`scenarios/large/make.py`](../scenarios/large/make.py) writes. The other benchmarks are in [`scenarios`](../scenarios) too.
- **Earlier versions** are named by commit. `75b50a6a` is release 0.1.0, and `763513f2` is 0.2.3. Older entries compare with `09e5b04`, the first to run the main job on a cluster;
  `47b31c8`, from before workers stole each other's work; and `8592cfd`, from before lanes, Ethernet and training jobs.
- **An aim**, or a target, is a figure that we set ourselves before doing the work. Entries give it beside the result, so that a miss shows.
- **"The rules in full"**, at the end of some entries, gives the model's or the program's exact behaviour, where the manual gives only what a user needs.
- Runs **in turn** alternate between two versions on the same machine, so that both meet the same noise.
- [The glossary](../docs/glossary.md) has the other terms.

## The engine

### Time Warp

- [The life of an event, in full](life-of-an-event.md): every mechanism of the engine in turn, with links to the entries below.
- [What we take from the field](reading.md): the papers behind the design, and the ideas that we left out.
- [One order of events](event-order.md): a 128-bit key breaks ties in the same way on any number of workers.
- [GVT, and the end of a run](gvt.md): reports follow the events down ordered routes, so a round takes one exchange.
- [How state comes back](state-saving.md): snapshots, although an undo log and reverse handlers were faster.
- [Cancelling lazily](cancellation.md): what an undone event sent is cancelled only if it is not sent again.
- [What suspension saves](suspension.md): no time, but it lets a model check its invariants.
- [A window that opens in the tail](window-rule.md): the rule for how far to run ahead, and a bound on storms of rollbacks.
- [Long windows](long-windows.md): snapshots of whole blocks in place of a round for each lookahead, and a default that seldom loses.
- [Verdicts that depend on the scenario alone](verdicts.md): a limit of the machine is never reported as a bug of the design.
- [A faster reference](reference.md): crowded stretches run LP by LP, and where the order of the keys is still needed.
- [One budget for all speculation](budget-of-speculation.md): guesses are measured in bytes and time, and not counted.

### Workers and blocks

- [One heap for a host's workers](shared-heap.md): how separate processes can run each other's blocks.
- [State that is safe to move](portable-state.md): the compiler refuses state that belongs to one process.
- [Workers that steal blocks](work-stealing.md): no round waits for one slow core.
- [More workers than cores](seats.md): they take turns, and the work is divided for the cores.
- [Idle cores go back](crew.md): only a crew of workers is on duty while the rest would spin.
- [Blocks that follow the load](blocks.md): hot blocks are split, and cold ones merged, as a run goes on.
- [Blocks for a pipeline's moving load](step-blocks.md): cuts that are kept, and blocks that their events fit in.
- [Where one machine's workers wait](waiting.md): the slowest core, needless trials, and merging the blocks of thin runs.
- [What a thin round costs](thin-rounds.md): the barrier is a quarter of it, and a first trial of speculation that was lost to page faults.
- [Closing a round](closing.md): the slowest worker's round by the microsecond, losses against 0.2.3 that were noise, and the memory that remains.
- [Switches in slices](switch-slices.md): ports that lie with the switch that they lead to, and a first partition by islands.

### Memory, tables and small runs

- [Time and memory that do not grow](memory.md): a long backlog is generated again and not stored.
- [Tables larger than memory](rows.md): rows are sorted on disk, and checkpoints only list them. How they are copied was [replaced](keeper.md).
- [A run's start and end](start-and-end.md): the main job's time outside its dense rounds, and what is still slower than in 0.1.0.
- [Why small runs had become slower](small-runs.md): a fault for each worker and page, a model with no seam, and a logarithm.
- [Tiny runs](tiny-runs.md): a run of milliseconds starts no host, and a report of thousands draws a hundred.

## Speed

### The main job, and routers with credits

- [Where the main job's time goes](where-time-goes.md): each phase and its tail, beside the least time that the hardware could need.
- [The first version that does the whole job](first-version.md): the figures that we started from.
- [The first work on speed](speed.md): caches, bytes and waiting, none of which helped the main job.
- [The cost of a safe event](safe-events.md): a calendar queue against a heap and a B-tree, and the size of a block.
- [Lanes, and one hop written once](lanes.md): events of one kind run together, through the model's only handler.
- [Keeping a block's memory together](locality.md): a turn's time goes by the pages that it touches, so each block has a zone of the heap.
- [Hops that have a choice, or have to wait](congested-hops.md): cheaper routing and queues under congestion.
- [Narrow events](narrow-events.md): packets in 40 bytes and credits in 12, and why that alone was slower.
- [The engine's share of a narrow event](narrow-engine.md): buckets in step with the rounds, cheaper quanta, and a sweep that saved instructions but no time.
- [A hop in fewer instructions](narrow-hop.md): six layouts of a credit router's hop, and why registers are what is left.
- [Slimmer endpoints in a credit fabric](slim-endpoints.md): a quarter fewer instructions, and why the time goes by cache lines.
- [Fewer events, small pages and larger blocks](fewer-events.md): why no event was removed, and what paid in its place.
- [Hops that queue, cache misses and the end of a run](hops-that-queue.md): cached loads, and why the main job is not twice as fast.
- [Sorted mail](sorted-mail.md): one mailbox for all of a host's blocks. For packets and credits it was [replaced](paged-mail.md).
- [Letting the processor overlap events](overlapping-events.md): where the main job's time goes, routing ahead of the hop, and prefetching that gave nothing.
- [Greetings that can change nothing](greetings.md): why they are left out by time, and not by link.
- [The main job by vectors, bits and huge pages](vectors-and-bits.md): what each gained, three designs that lost, and what stands in the way.
- [Shorter hops, three stalls, and the end of a run](stalls-and-the-end.md): small gains on the main job, the HyperX's memory, and one codegen unit against 16.

### Ethernet

- [A model for each kind of fabric](fabric-types.md): one design, two types of event, and one link layer.
- [A flat Ethernet NIC](flat-nic.md): fewer instructions for a packet at an Ethernet NIC, and timeouts on long links.
- [The cache misses of a sprayed packet](sprayed-misses.md): where a step on 131,072 GPUs spends its time, and what fetching ahead did and did not gain.
- [Advancing a device in one call](advance.md): one rule in place of visits and sweeps, and wake-ups that nobody counts.
- [Flat connections](flat-connections.md): timers in the NIC, a receiver that forgets by itself, and four loops for a ring.
- [A leaf and its NICs as a group](leaf-groups.md): frames that skip the calendar, lanes by vectors, four designs for them, and why a ring is still not five times as fast.
- [Mail in pages, and cheaper outputs](paged-mail.md): a packet is written once for its block, and why a burst's still misses its aim.
- [Short messages](short-messages.md): connections that wait as seeds, packets that need no connection, and why instructions and not memory were the bound.
- [A whole step on 131,072 GPUs](whole-step.md): whether it runs to its end while its host is killed.

### Many machines

- [How many machines](large-clusters.md): the runs on 400 and 800 cores.
- [Events on the wire](wire.md): how events are compressed, and where a round's time goes. Its gateways were [replaced](own-sockets.md).
- [Direct links, or relaying over a grid](relaying.md): direct links win up to about 64 hosts.
- [Half the bytes, and spares](more-machines.md): why fewer bytes did not make clusters faster, and why some hosts are left idle.
- [Making machines pay](machines-that-pay.md): groups are dealt out to hosts, and measured rounds decide how many hosts work.
- [Parcels](parcels.md): packets and credits between hosts, with no dictionary and no work for relays.
- [What a round among VMs waits for](stolen-time.md): the VMs that lose time to their neighbours, so those are the spares.
- [Workers' own sockets](own-sockets.md): no gateway, plain parcels, and links that outlive epochs.
- [An exchange in one round](listening.md): links listen for their reports, and a long window between hosts takes one round.
- [Hosts with clocks of their own](space-time.md): a training step is one causal chain, and two exact prototypes that were not built in.
- [Moving work](balance.md): when a slow host or an uneven load is worth a new epoch.
- [Partitioning by phases and traffic](partition-by-traffic.md): evening out each phase of a job, and changing little when hosts come and go.
- [Trials on VMs](trials-on-vms.md): the main job on 800 cores, slices of the largest step, and machines that come and go.

### Timings of whole versions

- [What the fixes before 0.1.0 cost](cost-of-fixes.md): a few per cent, on four hosts and for Ethernet.
- [The timings of version 29](timings-of-version-29.md): which aims it meets, and the figures of version 28 and of 0.1.0.
- [The timings of version 35](timings-of-version-35.md): how far to trust them, their Ethernet scenarios, and the figures of an earlier build.
- [The timings of 0.3.0](timings-of-0.3.0.md): five pairs of runs beside 0.2.3, and the ratio of each.

## Surviving failures

### Commits

- [A run's id, and one authority](run-ids.md): the run's own etcd goes, and `--take-over` comes.
- [A commit on most hosts](most-hosts.md): why two old disks can't take a commit back. The run's own etcd, which it kept, was [replaced](run-ids.md).
- [One trait for the authorities](authority-trait.md): what was merged, and why the records on a disk and `--sequential` were not.
- [Forwarding notes](forwarding.md): machines are written down before they work, and a run can be followed from wherever it has been.
- [A launcher's folder that is old](old-launchers.md): every folder remembers its authority, and every start asks its former machines.
- [What no recovery can mend](limits-of-recovery.md): faults in which no program can both keep its commits and go on by itself.
- [Places and ids](places.md): a run is known by its id, and its checkpoints by machine, login and path.

### Hosts and checkpoints

- [One roster](roster.md): hosts pass the list of hosts on to each other.
- [A thousand machines that come and go](churn.md): spares, neighbours, relays, guests and handing over.
- [Busy is not dead](busy-hosts.md): a host that waits for cores says so and slows down, and idle hosts sleep.
- [What a loss costs](cheap-losses.md): intervals that follow failures, cheaper checkpoints and loads, and why frames are not kept.
- [One keeper of copies](keeper.md): it compares states in place of meeting events, and a start prunes a store by a token in memory.
- [Packs of pieces](packs.md): small pieces of rows share a file, so a lost disk costs an old run no more than a new one.
- [Slurm, signals and sweeps](slurm.md): a signal only hurries the next checkpoint.
- [Runs that share machines](shared-machines.md): ports, secrets, and hosts of other runs.

### A run's folder

- [One owner of a run's folder](run-folder.md): a fence for lost locks, one draft for all outputs, and why one rename is not enough.
- [Results that outlive their build](stored-results.md): a build is known by its sources, and an upgrade is told from an edit. Adding to an old sweep has [since gone](run-folder.md#earlier-releases).
- [Tables at `--until`, and verifying by windows](partial-tables.md): how to look at, and to check, a run that is too long to replay.
- [One way into a folder](folders.md): how other users' links and pipes are kept out, with no list of names.

## The network model

### Routers, links and routing

- [How few events a packet can cost](router-events.md): a port books a packet's departure ahead, so a hop takes two events.
- [Priority classes](priority-classes.md): a copy of every virtual channel for each, at no cost to a scenario that has none.
- [What UGAL compares](ugal.md): how it draws an intermediate router, and its default bias.
- [Detours around dead links](detours.md): they always arrive, never deadlock, and cost little to find.
- [Verdicts on deadlock](deadlock-verdicts.md): the fewest classes, the graph of channel dependencies, and when it is not built.
- [Replay on a link](link-retry.md): go-back-N with no event and no state, for both fabrics.
- [Switches that differ](router-overrides.md): a router's delay and buffers become part of its links' kinds.
- [Wormhole switching](wormhole.md): an event for each flit, a fair allocator with no clock, and BookSim.
- [Optical circuits](circuits.md): dark links as outages that routers know of.
- [Racks and static routes with no script](racks.md): d-mod-k on any tree, rail-only, and a part of each server.

### Transports

- [Ethernet](ethernet.md): few events a packet, and how the last case came to agree with htsim.
- [Lasting connections](connections.md): how a frame finds its connection, a round trip for each path, and the defaults of real fabrics.
- [Transports over credits](transports-over-credits.md): one trait for a transport, and one NIC for both fabrics.
- [DCTCP, Swift and selective RoCE](more-transports.md): what was checked against their papers, and what was left out.
- [HPCC, and four transports against their peers](hpcc.md): telemetry that takes no room in a frame, and why DCTCP marked too little.

### Collectives and jobs

- [Jobs, servers and planes](jobs.md): one executor for all jobs, and how well real machines can be predicted. Its model of training was [replaced](training.md).
- [Choosing as a library does](library.md): NCCL's and MPI's choices, their costs, forwarding and planes.
- [A ring through each NIC](multi-ring.md): the default collectives among servers.
- [Reduction and multicast in switches](in-network.md): a protocol from hop to hop, for both fabrics.
- [Sharing a scale-up port](scale-up-switch.md): exact fair shares, one event a message in a ring, forwarding, and slower manifests.
- [A training step as it is done now](training.md): schedules as lists, the cost of overlap, tokens by server, and how the bubble is found.
- [Training, inference and MPI](applications.md): how they share one executor, and what their packets cost.
- [One account of what a rank holds and sends](one-account-of-a-rank.md): whole heads, the embeddings in the streams, a preset's batch, and exposed time by kind.

### Traces and other inputs

- [Replaying traces](traces.md): one graph for all formats, and an account of any schedule that can't finish.
- [A trace of 2 GB](large-traces.md): pieces, packed tables and a hash in place of the text; a proof in place of the dry run; and SimAI's and ns-3's files.
- [Reading Chakra traces](chakra.md): every field of the schema, and one order for a group's collectives.
- [Ties in GOAL](goal-ties.md): why the order of lines no longer matters.
- [Reading files as people save them](reading-files.md): one reader of tables, routers' own numbers and names, and importers. Its guessing at units was [replaced](declared-tables.md).
- [Readers that do not guess](declared-tables.md): units, spacing and cables are declared; gzip; a GOAL rank's nics; the delay of notices.

### Defaults and accuracy

- [The defaults, against their sources](defaults.md): each default of the network model, where it comes from, and which are wrong.
- [Fabrics that do what a user expects](fabric-defaults.md): dead links are noticed, destinations take turns, and no window or target reads the routing.
- [Timing the peers](peers.md): Days and uet-htsim in turn with warpsim, whether the work was the same, and the one workload that misses.
- [The comparisons, run again](comparisons-again.md): what the fixes moved against BookSim, htsim, ns-3 and real machines.

### The model's versions

The version rises whenever a result changes. Each entry says which figures moved, and why.

- [Version 22](version-22.md): which figures the first fixes of the network model moved, and why.
- [Version 23](version-23.md): further fixes, and the figures that they moved.
- [Version 24](version-24.md): the same, for graphs and Ethernet.
- [Version 25](version-25.md): a small job no longer hides an overloaded link.
- [Version 26](version-26.md): the order of GOAL operations, and overloads beside a job.
- [Version 27](version-27.md): lasting connections, a ring through each NIC, and the defaults of real systems.
- [Version 28](version-28.md): algorithms by an estimate of time, and Ethernet's new random numbers.
- [Version 29](version-29.md): Ethernet's slices and sweeps, GOAL's digests, and a trace's start.
- [Version 30](version-30.md): the fixes of 0.2.1, and what they cost.
- [Version 31](version-31.md): those of 0.2.2.
- [Version 32](version-32.md): those of 0.2.3.
- [Version 33](version-33.md): libraries of collectives, the new training step, and what independent checks found in them.
- [Version 34](version-34.md): exposed time under stragglers, a window that opens at a fault, and the renewal of the kept results.
- [Version 35](version-35.md): fewer timers for short messages.
- [Version 36](version-36.md): what moved when figures were mended, and what the fixes cost.

## Helping the user

### Warnings and verdicts

- [One test of overload](one-test-of-overload.md): for warnings and `saturate` alike, and a default window that leaves out no fault.
- [One list of warnings](one-list-of-warnings.md): how a warning about the scenario reaches every result, and what `window_limited` can honestly say.
- [Not misleading the user](not-misleading.md): ignored keys, failed runs and the progress bar.
- [Warnings that can be trusted](warnings.md): how saturation and unsteady windows were recognised. Its detectors were [replaced](one-test-of-overload.md).
- [A window for each run](measuring.md): steady states, warnings that name the cause, and partial results. Its detectors were [replaced](one-test-of-overload.md).
- [Finding a network's limit](saturation.md): the growth of a backlog decides, so overloaded runs can stop early. Its detectors were [replaced](one-test-of-overload.md).
- [Signing a design off](sign-off.md): expectations, the verdict in the result, and `--overwrite`.

### Studies

- [Finding the root of a delay](explain.md): a replay follows back-pressure to its source.
- [The report](report.md): a million links on one page that opens offline.
- [What-ifs](what-if.md): a checkpoint of one scenario is converted into that of another.
- [Estimates by flows](flow-tier.md): a flow for each phase of a collective, and one rank for each team.
- [Searching among designs](search.md): estimates and finalists as stages of one sweep, and what planning a thousand designs costs.
- [Sweeps on hosts](sweeps-on-hosts.md): an agent on each machine, whose loss costs only the runs under way. [A later design](study-machines.md) builds on it.
- [A study over a thousand machines](study-machines.md): machines that join, checkpoints on other machines, races at the end, and a trial on VMs.
- [A shelf is a store](one-shelf.md): one way to copy a dealt run's checkpoint, where a start looks for one, and what may be removed.

### Extending, and the documents

- [Kinds that another crate can add](kinds.md): built-in topologies, rules and patterns use the same traits as a user's.
- [Crates that build side by side](crates.md): a clean build in 99 s for 391, and a user's edit in 7 s.
- [Tidying](tidying.md): what trying to add a topology and to replace GVT showed; names, optional features, the engine's size and the time of the tests.
- [One comment for the editor, the reference and the error](schema.md): all three come from a key's doc comment.
- [Documents that can't go stale](documents.md): the tests type the guides' commands, and compare what they print.

## Testing

- [The seeded simulation test](simulation-test.md): the real engine in one thread, where a seed decides every interleaving.
- [Random scenarios](random-scenarios.md): parallel against sequential runs of the real program.
- [The last check of 0.3.0's answers](last-check-of-answers.md): the scripts of defects, random scenarios, real GPUs and a study of experts.
- [0.3.0 as a new user and an old one meet it](as-a-new-user.md): earlier releases' folders and commands, installing, and files as people save them.
- [Fuzzing](fuzzing.md): bad input, hostile connections and the ends of virtual time.
- [What the fault campaigns found](fault-findings.md): each bug, and why the other tests had missed it.
- [The fault campaigns on earlier versions](earlier-campaigns.md): what was run, on which commit.
- [The campaigns up to release 0.1.0](campaigns-of-the-first-release.md), and [how each promise stood then](promises-of-the-first-release.md).
- [The fault check of 0.3.0](check-of-0.3.0.md): 280 runs, the main job on 100 hosts, and two bugs that lost work.
- [Tests and scripts that 0.3.0 retired or changed](retired-tests.md): each with its reason, and whether it is weaker.
- [Fast paths in the random suite](fast-paths-in-the-random-suite.md): how the paths taken are counted, and what the reference does about lone packets.

## Designs that were replaced

These are gone from the code. Where only a part of a design has gone, its entry is listed above, and says so in its first lines.

- [How far to run ahead](window.md): five rules for the window of optimism. [A sixth](window-rule.md) replaced them.
- [The Ethernet switch's hot path](ethernet-sweeps.md) and [visits](visits.md): one event for all of a switch's departures, and a quantum that is run LP by LP. [One call for each device](advance.md) replaced both.
- [Choosing a collective's algorithm](choosing-algorithms.md) by an estimate of its time. [A library's rules](library.md) replaced it.
- [etcd as the one authority](one-authority.md), when every cluster ran its own. [A run's id](run-ids.md) replaced it, and etcd is now optional.
- [Skewed fronts](skewed-fronts.md): a safe time for each hop of a path, so that hosts exchange less often across a busy cut. They did not pay when timed.
- [The first recovery protocol](recovery.md), which had its own election and quorums. [etcd](one-authority.md) replaced it.
- [The first use of etcd](etcd.md), which kept it off the critical path. [etcd as the one authority](one-authority.md) replaced it.
- [Credits that are counted late](cheaper-events.md), with a second, faster copy of the router. [Lanes](lanes.md) replaced it.
- [A routing rule in one file](routing-rules.md), before other crates could add one. [Kinds](kinds.md) replaced it.

## Bugs

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. They are grouped by subsystem, and the oldest of a group come first.
Some entries call each other by codes, such as L1, with which their files' names begin.

### Time Warp and its workers

- [Under `ulimit -v`, a run could not load its own checkpoint](bugs/l15-resume-fails-under-ulimit-v.md)
- [Correct designs were halted as zero-delay loops](bugs/w1-steps-at-one-instant.md)
- [Running out of sequence numbers was called a bug of the design](bugs/w2-sequence-numbers.md)
- [A panic in `finish` named another LP in parallel](bugs/w10-finish-names-another-lp.md)
- [Credits that were counted early could change a result](bugs/w11-early-credits-change-the-result.md)
- [Two planned events could have one key](bugs/w13-two-planned-events-with-one-key.md)
- [`Series` and `Max` depended on the order of events](bugs/w14-statistics-depend-on-order.md)
- [A crowded instant stalled GVT](bugs/h11-crowded-instant-stalls-gvt.md)
- [A handler that loops on speculation restarted the run again and again](bugs/h12-speculative-loop-restarts-without-end.md)
- [`--memory` was overrun by fan-in, and by a block that had run ahead](bugs/h13-memory-limit-overrun.md)
- [Each block kept its peak memory](bugs/h14-each-block-keeps-its-peak.md)
- [A deep state aborted the check, and a poisoned lock gave a false verdict](bugs/q9-deep-states-and-poisoned-locks.md)
- [An impossible event that comes twice made a worker panic](bugs/event-that-comes-twice.md)
- [A run's memory was not flat](bugs/memory-grows-with-the-time-series.md)
- [A sequential run hung when a handler's stack overflowed in the allocator](bugs/overflow-in-the-allocator.md)
- [A heap for each thread used up `ulimit -v`](bugs/heaps-use-up-the-address-space.md)
- [A very small model's memory grew in steps of 2 MiB](bugs/a-small-arena-grew-in-huge-pages.md)
- [An event that broke the layers, or could not be packed, failed a run](bugs/a-wrong-guess-could-break-layers-or-packing.md)
- [A panic of the engine's passed for another's fault](bugs/an-engine-panic-passed-for-a-design-bug.md)
- [A packet that was sent on a wrong guess got no anti-message](bugs/b0-a-guessed-packet-was-not-cancelled.md)
- [A failure in a hop, a visit or a batch ended a run in another way than the handler's](bugs/b1-fast-paths-ended-runs-differently.md)
- [A `finish` that looped or aborted hung or killed a run with `--until`](bugs/finish-of-a-partial-result-was-unguarded.md)
- [Speculation took far more than `--memory` allows](bugs/h3-speculation-passed-its-memory-limit.md)
- [The sequential reference shared a fast path with what it checks](bugs/t3-the-reference-took-hops.md)
- [The rows of long windows overran the memory limit](bugs/rows-of-long-windows-overran-the-memory-limit.md)
- [An event or a state that did not decode ended the run](bugs/guesses-that-do-not-decode.md)
- [A wrong guess could take all memory, or stall a run](bugs/guesses-took-all-memory-or-time.md)
- [Wake-ups were ordered by a hash, and some were lost](bugs/wake-ups-were-ordered-by-a-hash.md)

### Checking handlers, and `verify`

- [The check missed some of what saving loses](bugs/w12-losses-that-the-check-missed.md)
- [What a model kept outside its LPs passed the check](bugs/w12-shared-state-passes-the-check.md)
- [`verify` passed what it had not looked at](bugs/q3-verify-passes-too-much.md)
- [`--check-handlers` showed no progress for minutes](bugs/check-shows-no-progress.md)
- [`verify` passed lost checkpoints if the run had once had a store](bugs/verify-and-a-former-store.md)
- [`verify` objected to a sound run that went on meanwhile](bugs/verify-while-the-run-goes-on.md)
- [`--check-handlers` passed a handler that reads the environment](bugs/the-check-passed-what-reads-the-environment.md)
- [`--check-handlers` passed a wrong visit if `finish` panicked](bugs/the-check-took-two-failures-for-agreement.md)
- [`verify` passed wrong partial results, wrong tables and lost files](bugs/verify-passed-wrong-partial-files.md)
- [`verify` passed a run that had lost a kept checkpoint](bugs/verify-passes-a-lost-kept-checkpoint.md)
- [`verify --windows` failed a sound what-if](bugs/verify-windows-failed-a-sound-what-if.md)

### Commits, and who may announce them

- [One old disk took a commit back where machines ran several hosts](bugs/l1-hosts-counted-as-disks.md)
- [Three old or empty disks took a commit back](bugs/l2-three-old-disks.md)
- [Commits started lower after hosts were added or replaced](bugs/l3-new-hosts-forget-commits.md)
- [A launcher ignored its own record](bugs/l4-launcher-ignores-its-record.md)
- [Intact disks were ignored under another hosts file](bugs/l5-intact-disks-ignored.md)
- [A paused host printed a commit below another host's](bugs/l17-late-lines.md)
- [`--until` gave the figures of another run's later time](bugs/w7-until-stops-at-another-runs-commit.md)
- [`--sequential` printed commits that it did not keep](bugs/q4-sequential-commits.md)
- [A copy of a folder took the original's epochs for its own](bugs/a-copied-folder-shares-its-epochs.md)
- [Hosts that were left running printed commits below a later start's](bugs/hosts-left-running.md)
- [An old copy of a launcher's folder took a commit back](bugs/old-copy-of-a-launchers-folder.md)
- [After a crash, a run took its own commit for another run's](bugs/own-commit-taken-for-anothers.md)
- [One host with an old disk refused the run's own commit past `--until`](bugs/old-disk-refuses-the-runs-own-commit.md)
- [A launcher that was stopped, or that attached, printed commits below a later start's](bugs/launcher-prints-old-lines.md)
- [Old copies of other hosts' folders stood in for their machines](bugs/copied-folders-count-as-witnesses.md)
- [An old copy of a launcher's folder stood in for its hosts if it lacked its secret](bugs/launchers-copy-without-its-secret.md)
- [A former machine that started late was never counted](bugs/late-former-machine-is-never-counted.md)
- [A launch in a new folder answered `--until` with a removed run's later time](bugs/fresh-launch-answers-with-a-later-time.md)
- [A launcher that attached took back the commit of a plain run](bugs/attached-hosts-miss-the-floor.md)
- [A sequential what-if printed `resumed` below its folder's last commit](bugs/sequential-what-if-resumes-low.md)
- [A sequential run took a cluster's commit back](bugs/sequential-run-on-a-former-machine.md)
- [A start committed before it had heard a listed machine that knew better](bugs/a-start-does-not-listen.md)
- [A move to fewer hosts was announced and then forgotten](bugs/announced-move-is-forgotten.md)
- [A launch on other machines did not ask the former ones](bugs/former-machines-are-not-asked.md)
- [A launcher's folder forgot its store, and could be restored only once](bugs/launchers-folder-forgets.md)
- [A `commit` line grew old while it waited for room](bugs/line-grows-old-in-a-full-pipe.md)
- [A link that stalled before its first line brought old commits](bugs/link-stalls-before-its-first-line.md)
- [A host with no run name printed below a later start](bugs/nameless-hosts-print-late.md)
- [An earlier run's folder took a run past `--until`](bugs/old-folder-takes-a-run-past-until.md)
- [One host's folder answered for all hosts of its machine](bugs/one-folder-answers-for-its-machine.md)
- [What was true of one start was believed after it](bugs/word-outlives-its-start.md)
- [A firewall that reset connections ended a live leader's leases](bugs/a-reset-ended-a-live-leaders-leases.md)
- [A change of group made a launcher's folder pass for a copy](bugs/chgrp-made-a-copy.md)
- [A launcher that was held up printed below a later start](bugs/held-up-launcher-printed-late.md)
- [A machine that missed a move never got its note](bugs/machine-missed-its-note.md)
- [A moved folder never committed in etcd, and a copy committed below its original](bugs/run-was-known-by-its-path.md)

### Checkpoints and their copies

- [Rows were committed with all three copies on one machine](bugs/l7-rows-on-one-machine.md)
- [Going on without `--keep-checkpoints` deleted the kept ones](bugs/l9-kept-checkpoints-are-deleted.md)
- [One failed read deleted the only checkpoint](bugs/l10-read-error-deletes-checkpoint.md)
- [With long links, a busy run took no checkpoint](bugs/l14-long-links-stop-checkpoints.md)
- [A signal saved less than was promised](bugs/l16-signal-saves-too-little.md)
- [A damaged file that could not be removed failed every epoch](bugs/h5-damaged-file-that-stays.md)
- [A damaged record of an earlier commit was never replaced](bugs/damaged-old-records-stay.md)
- [Damaged pieces of rows were not copied again](bugs/damaged-pieces-are-found-late.md)
- [A read that failed was taken for a file that is not there](bugs/failed-reads-taken-for-absence.md)
- [Old commit records could fill the disk](bugs/long-records-fill-the-disk.md)
- [A call on one file could hang for ever](bugs/one-file-hangs.md)
- [An idle spare never noticed that its pieces of rows had vanished](bugs/idle-spare-misses-lost-pieces.md)
- [A flipped bit in a scratch file gave a wrong table](bugs/scratch-files-have-no-checksum.md)
- [A what-if that was killed at its start went on with too few copies of its checkpoint](bugs/what-if-with-too-few-copies.md)
- [A run computed everything again, though its lost checkpoint had come back](bugs/returned-checkpoint-is-ignored.md)
- [A leader that had been cut off computed commits again, though the store had them](bugs/an-old-listing-of-the-store.md)
- [Checkpoint files that vanished under a running host were not copied again](bugs/vanished-checkpoint-files.md)
- [One machine under several names held all copies of a file](bugs/one-machine-under-several-names.md)
- [A copy of rows that was stuck was waited for in silence](bugs/stuck-rows-are-waited-for-in-silence.md)
- [Another run's checkpoint made a run skip those that it was to keep](bugs/adoption-skips-kept-checkpoints.md)
- [A run that was stopped recorded checkpoints far past the one that it named](bugs/preempted-is-not-the-last-record.md)
- [A run without a launcher gave up its last checkpoint at the first failure](bugs/full-disk-after-a-signal.md)
- [A checkpoint in another host's folder on the same disk was passed over](bugs/checkpoint-in-an-idle-folder.md)
- [Commits were announced with too few copies, racks or votes](bugs/epoch-keeps-its-copies.md)
- [A stopped run still computed from zero on other machines](bugs/gathered-checkpoint-is-missed.md)
- [Kept checkpoints left with the hosts that had them](bugs/kept-checkpoints-leave-with-a-host.md)
- [A run that was stopped, and launched on fewer machines, computed from zero](bugs/relaunch-on-other-machines.md)
- [Another name or a rack on a line lost the checkpoint](bugs/renamed-line-loses-the-checkpoint.md)
- [A sequential run's checkpoint was found only by host 0](bugs/sequential-checkpoint-not-found.md)
- [A sequential run saved nothing at a signal](bugs/sequential-run-saves-nothing-at-a-signal.md)
- [A start that could not commit pruned the last commit's checkpoint](bugs/pruning-removed-the-last-commit.md)
- [A sequential run committed a checkpoint whose rows were gone](bugs/sequential-commit-lacked-its-rows.md)
- [A bad read removed the only copy, and a file that had failed was never tried again](bugs/a-bad-read-removed-the-only-copy.md)
- [A folder that was moved off a shared disk computed from zero](bugs/folder-moved-off-a-shared-disk.md)
- [Hosts whose disks were full took their copies away](bugs/full-disks-took-their-copies-away.md)
- [Hosts said that they had handed over, and took the only copies with them](bugs/hosts-handed-over-the-only-copies.md)
- [One bad disk that stayed sent a moved run back to zero](bugs/one-bad-disk-that-stayed.md)
- [A renamed folder computed from zero, and left its hosts running](bugs/renamed-folder-lost-its-hosts.md)

### Leaders, hosts and recovery

- [Hosts that kept pausing stopped a healthy majority for ever](bugs/h1-waits-put-off-for-ever.md)
- [Each recovery made heartbeats and etcd's value larger](bugs/h2-commits-grow-with-epochs.md)
- [Hosts that listed their disks slowly were left out for ever](bugs/h3-slow-listings.md)
- [A run waited in silence](bugs/h8-waits-in-silence.md)
- [A slow start was blamed on the model](bugs/h10-slow-start-blamed-on-the-model.md)
- [A leader that lost packets kept the lead](bugs/q7-lossy-leader.md)
- [A spare that had been silent was in no list of `run.json`](bugs/t-spare-in-no-list.md)
- [`cpu_s` was too low on several hosts](bugs/cpu-time-left-out.md)
- [A leader that was heard, but heard too few, stopped all commits](bugs/deaf-leader.md)
- [A recovery with a long report or plan never got through](bugs/long-plans-stall-recovery.md)
- [After thousands of epochs, a host that came and went could stop every recovery](bugs/long-recoveries-begin-again.md)
- [A host that had just restarted joined the epoch of its last incarnation](bugs/restarted-host-joins-its-old-epoch.md)
- [A worker outlived its host](bugs/worker-outlives-its-host.md)
- [`cpu_s` counted some workers twice](bugs/workers-time-counted-twice.md)
- [A host that sat out, and whose disk then hung, kept the run from ending](bugs/host-that-sits-out-hangs-the-run.md)
- [A guest missed the end of a launched run](bugs/guest-misses-the-end.md)
- [One firewalled rack kept a sound majority from doing any work](bugs/firewalled-rack-stops-all-work.md)
- [Two hosts of five were evicted for listing their disks slowly](bugs/too-many-evicted-for-slow-listings.md)
- [With a host away, workers that kept being killed stopped all commits](bugs/lease-wait-begins-again.md)
- [A worker that a debugger had stopped hung a lone host in silence](bugs/traced-worker-hangs-the-run.md)
- [A host that had fallen silent twice was left out for 60 s, and came back unannounced](bugs/first-eviction-lasts-twice-as-long.md)
- [A machine that came back at another address was never reached again](bugs/machine-at-a-new-address.md)
- [Two hosts that are both mostly paused commit only once in minutes](bugs/two-hosts-that-are-mostly-paused.md)
- [A guest joined another run than the one that it named](bugs/guest-joins-another-run.md)
- [Guests and departing hosts stopped a healthy run](bugs/guests-and-leavers-stop-a-run.md)
- [After an upgrade, a host that kept no files was refused](bugs/host-without-files-is-refused-after-an-upgrade.md)
- [Hosts disagreed about who was in the run, and it hung](bugs/hosts-disagree-on-the-roster.md)
- [`cpu_s` left out a killed host that no other outlived](bugs/killed-hosts-processor-time.md)
- [Nobody said why hosts that came late got no work](bugs/late-spares-get-no-notice.md)
- [A leader that its launcher could not hear went on leading](bugs/leader-without-a-login.md)
- [A result that took long to compute was taken for a hung file](bugs/long-result-taken-for-a-hang.md)

### Stores and etcd

- [A run of one host ignored `--etcd`](bugs/l6-lone-host-ignores-etcd.md)
- [Runs on one store deleted each other's checkpoints](bugs/l8-runs-delete-each-others-checkpoints.md)
- [Commits were announced that the store lacked](bugs/l11-store-that-one-host-lacks.md)
- [In a store: a rebuilt program loaded the old code's checkpoints](bugs/w5-store-mixes-builds.md)
- [A flipped bit in `etcd.json` was believed](bugs/w9-etcd-json-unchecked.md)
- [One piece lost from a store stopped all commits](bugs/h4-lost-rows-in-a-store-stop-commits.md)
- [In a store: a short outage ended the run](bugs/h6-store-outage-ends-the-run.md)
- [etcd's members grew with every commit](bugs/etcd-grows-with-commits.md)
- [An etcd that was left running took back the commits of a later hosts file](bugs/etcd-left-running.md)
- [With many releases of etcd, no run on several hosts committed](bugs/etcd-speaks-only-tls-1-2.md)
- [A removal from etcd whose answer was lost could block all later replacements](bugs/etcd-removal-in-doubt.md)
- [Hosts that were never up together founded no etcd](bugs/founders-never-together.md)
- [An etcd member that was firewalled or paused was never replaced](bugs/silent-etcd-member.md)
- [An etcd that was slow to start never started](bugs/slow-etcd-never-starts.md)
- [After a rebuild, a run with `--etcd` called a sound model not deterministic](bugs/another-builds-commit-in-etcd.md)
- [With `--store`, the loss of a rack left `--until` without `partial.json`](bugs/lost-rack-fails-until.md)
- [`--sequential` took `--store` and `--etcd`, and used neither](bugs/sequential-ignores-store-and-etcd.md)
- [Hosts whose names end in a dot never committed](bugs/host-names-that-end-in-a-dot.md)
- [A run on a slow S3 never committed](bugs/slow-s3-never-commits.md)
- [A store that was not mounted stood in for the former machines](bugs/unmounted-store-stands-in.md)
- [A folder that was renamed in a store gave a wrong result](bugs/store-folder-renamed.md)
- [The first user of a store shut all others out of a scenario](bugs/second-user-of-a-store.md)
- [A kept checkpoint had no record in the store](bugs/kept-checkpoint-lacks-its-record.md)
- [Credentials that `etcdctl` takes did not work](bugs/credentials-of-etcd.md)
- [A damaged piece in a store sent the run back to zero](bugs/damage-in-a-store.md)
- [Errors of S3 were sorted wrongly](bugs/errors-of-s3.md)
- [A run whose name in its store changed took commits back](bugs/former-name-in-a-store-is-no-floor.md)
- [A run's former name in a store passed for its authority](bugs/former-name-in-a-store-is-not-told.md)
- [A store's address that had lost a part was not refused](bugs/mangled-store-addresses.md)
- [A passing refusal of etcd ended all followers](bugs/passing-refusal-of-etcd-ends-followers.md)
- [An etcd that was slow for all stopped every commit](bugs/slow-etcd-stops-commits.md)
- [A launch that etcd refused kept starting its hosts again](bugs/refused-launch-restarts-for-long.md)
- [A renewed certificate for etcd was never read](bugs/renewed-certificate-was-never-read.md)

### Launching, signals and Slurm

- [A passing fault was final at the launcher](bugs/h6-passing-fault-retires-a-host.md)
- [The result never arrived if the launcher's disk was slow](bugs/h7-slow-disk-at-the-launcher.md)
- [The launcher ran out of files at 337 hosts](bugs/h9-launcher-runs-out-of-files.md)
- [A host outlived Ctrl-C, and some paths of the program started no host](bugs/h16-host-outlives-ctrl-c.md)
- [`--hosts 4000000000` used up memory](bugs/q8-billions-of-hosts.md)
- [`ulimit -u` was reported as a lack of memory](bugs/q8-limit-on-processes.md)
- [Runs that were started separately wait for each other's places](bugs/runs-wait-for-each-others-places.md)
- [`SLURM_EXACT` or `SLURM_DEBUG` made every `srun` fail](bugs/q10-slurm-variables.md)
- [Panics on bad input, and exit 0 with nothing written](bugs/q11-exit-statuses.md)
- [Paths that can't be used gave status 1, or a panic](bugs/q11-paths-that-cannot-be-used.md)
- [A launched run whose error came late was tried again for ever](bugs/late-errors-tried-for-ever.md)
- [A launcher said that nothing was saved, just after its commit at `--until`](bugs/preempted-forgets-the-commit-at-until.md)
- [A launcher waited in silence for a host that could not die](bugs/launcher-waits-for-a-host-that-cannot-die.md)
- [A name server that was late after a power cut ended the run as bad input](bugs/name-server-that-is-late.md)
- [No parallel run worked if its parent ignored SIGCHLD](bugs/ignored-sigchld.md)
- [After an upgrade, a host whose connection had dropped could not be stopped](bugs/host-left-after-an-upgrade.md)
- [The guide's Slurm job was not requeued if its script's node died](bugs/batch-node-dies-under-no-kill.md)
- [Notices that a launcher relayed named a folder by its path in `/proc`](bugs/notices-name-proc.md)
- [A host that failed as it started left no reason in its log](bugs/host-start-errors-not-logged.md)
- [Signals did nothing while nobody read a run's output](bugs/signal-with-blocked-output.md)
- [A signal to a launcher that was still logging in stopped working hosts with no checkpoint](bugs/signal-while-attaching.md)
- [A clock before 1975 stopped all commits](bugs/clock-before-1975.md)
- [A Slurm job that was submitted from a step used one node](bugs/job-inherits-a-step.md)
- [A launcher attached to hosts that had reached `--until`, and failed](bugs/launcher-attaches-to-hosts-that-have-stopped.md)
- [A host of 0.1.0 was said to have another secret](bugs/old-release-is-said-to-have-another-secret.md)
- [Hosts could not be launched from a file system without hard links](bugs/secret-needs-hard-links.md)
- [A Slurm job with `--gpus` started no host](bugs/slurm-job-with-gpus.md)
- [Slurm nodes with some names had no rack](bugs/slurm-racks-are-lost.md)
- [A dead launcher's late login ended the next launch](bugs/dead-launchers-late-login.md)
- [A checkpoint that nobody had asked for was taken for lost](bugs/not-asked-was-taken-for-lost.md)

### Secrets and strangers

- [Whoever made the folder first was sent the secret](bugs/s1-secret-sent-to-a-stranger.md)
- [Links in a folder were followed](bugs/s2-links-in-a-foreign-folder.md)
- [A stranger's hold on ports hid a host, or stopped all commits](bugs/s3-strangers-hold-ports.md)
- [Replayed TLS hellos, or idle connections to etcd, stopped all commits](bugs/s4-strangers-crowd-ports.md)
- [A flood of connections stopped commits on a crowded machine](bugs/floods-on-a-crowded-machine.md)
- [Anyone who could list a folder could lock it](bugs/s5-stranger-locks-the-folder.md)
- [Forged frames made a worker panic at a checkpoint](bugs/forged-frames-stop-a-worker.md)
- [A colleague's folder led its reader to files outside it](bugs/a-folder-leads-its-reader-elsewhere.md)
- [A password in a URL reached messages and logs](bugs/passwords-in-urls.md)
- [Other users' links and files, under names that nobody had listed](bugs/other-users-links-and-files.md)
- [Small files took all memory](bugs/small-files-took-all-memory.md)
- [A stranger's port, a password, a shared secret and escape codes](bugs/strangers-secrets-and-codes.md)
- [The guards refused a user's own paths, and let a colleague's sweep in](bugs/guards-refused-a-users-own-paths.md)

### A run's folder and its outputs

- [Hosts left before large tables were copied](bugs/l12-hosts-leave-before-the-result-is-copied.md)
- [A user's own files were overwritten and removed](bugs/l13-users-files-destroyed.md)
- [Another scenario's tables were published with status 0](bugs/w3-old-hosts-publish-in-a-new-folder.md)
- [Two launches claimed one folder](bugs/w4-two-launches-claim-one-folder.md)
- [A rebuilt program gave the old code's results](bugs/w5-rebuilt-program-reuses-old-results.md)
- [A failed listing published a result without tables](bugs/w8-failed-listing-publishes-no-tables.md)
- [Times past 2⁶³ ps were negative in the tables](bugs/q1-negative-times-in-parquet.md)
- [Files stayed that were no longer true](bugs/q5-stale-files.md)
- [Another run's `result.json` was taken for a run's own](bugs/a-copied-verdict-was-taken-for-the-runs.md)
- [Errors at `close` were ignored, and `explain` hid failed writes](bugs/errors-at-close.md)
- [A host that was started by hand kept the `partial.json` of an earlier `--until`](bugs/host-keeps-an-earlier-partial-result.md)
- [`partial.json` stayed beside a fetched result, and Python gave it as the result](bugs/partial-result-stays-beside-a-fetched-verdict.md)
- [A run that may lock no file made new ones for ever](bugs/refused-locks-fill-the-folder.md)
- [Renaming the working folder split a run in two](bugs/renamed-working-folder-splits-the-run.md)
- [A host handed on a damaged or missing table](bugs/damaged-table-is-handed-on.md)
- [A disk that was wiped as the run published left a result without its tables](bugs/wipe-while-publishing.md)
- [All builds counted as one if the dynamic loader started them](bugs/builds-behind-the-loader.md)
- [A run changed the files that a copy of hard links shared with it](bugs/hard-linked-copy-changes.md)
- [`--overwrite` removed the old run for one that never began](bugs/failed-overwrite-has-removed-the-old-run.md)
- [What remains wrong with folders, locks and secrets](bugs/limits-of-folders-and-locks.md), partly [replaced](run-folder.md)
- [`--overwrite` left a run whose files were dated in the future](bugs/overwrite-goes-by-a-files-date.md)
- [A removal that failed left a folder that `--overwrite` refused for good](bugs/overwrite-ignores-a-failed-removal.md)
- [`--overwrite` removed a launched run whose hosts were at work](bugs/overwrite-removes-a-run-that-goes-on.md)
- [A partial result had the tables of another time, or replaced a later one](bugs/partial-results-and-their-tables.md)
- [A backup's partial tables passed for those of the result](bugs/partial-tables-pass-for-the-results.md)
- [Readers took another run's figures for a folder's own](bugs/readers-believe-another-runs-figures.md)
- [A refused `--overwrite` had already removed the old result](bugs/refused-overwrite-removes-the-result.md)
- [Stored results did not open, and a sweep wrote over its stored tables](bugs/stored-results-do-not-open.md)
- [Edited reports and users' folders were removed by their names](bugs/users-files-are-removed-by-their-names.md)
- [A failed `--overwrite` removed the only checkpoints of its own run](bugs/failed-overwrite-gives-up-its-own-runs-checkpoints.md)
- [After a killed `--overwrite`, an earlier release's result was refused](bugs/killed-overwrite-hides-a-stored-result.md)
- [`trace` took the name of a Chakra trace's file of groups](bugs/a-trace-took-the-name-of-chakras-groups.md)
- [Once a large trace had moved, --until removed the partial result](bugs/moved-large-trace-lost-the-partial-result.md)
- [--until succeeded without tables if the logins dropped](bugs/partial-result-lacked-its-tables.md)
- [A refused command had already changed its folder](bugs/refused-commands-changed-their-folders.md)
- [An estimate removed packets that were set aside](bugs/an-estimate-removed-packets-that-were-set-aside.md)

### Routers, routing and deadlock

- [Waypoints were biased where bandwidths differ](bugs/n8-waypoints-drawn-twice.md)
- [Runs used more virtual channels than were counted, or than there can be](bugs/n10-channels-that-are-not-counted.md)
- [A credit that was returned twice went unreported in a deadlock](bugs/n11-credit-twice-in-a-deadlock.md)
- [A stream was cut short at the end of virtual time](bugs/n12-stream-cut-short-at-the-end-of-time.md)
- [An Ethernet frame counted only 255 hops](bugs/q1-frames-count-255-hops.md)
- [The time of a large queue on a slow link overflowed](bugs/q1-time-on-a-slow-link-overflows.md)
- [A fat tree that was given as a graph needed five channels](bugs/trees-given-as-graphs.md)
- [An Ethernet fabric whose round trip passed 213 days made the program panic](bugs/round-trip-overflows.md)
- [A class redrew paths, and a higher one could be slower](bugs/classes-changed-what-they-should-not.md)
- [An unused link redrew a graph's traffic, and renumbering its endpoints redrew its paths](bugs/graphs-redrew-traffic-and-paths.md)
- [Large designs had no verdict on deadlock](bugs/large-designs-had-no-verdict-on-deadlock.md)
- [Classes lost their priority, and links that no packet took changed results](bugs/m5-m7-classes-and-unused-links.md)
- [A fast link that no packet took changed results](bugs/unused-fast-links.md)
- [A wormhole router's event took time in proportion to the heads that waited](bugs/wormhole-events-grew-with-senders.md)

### Transports and congestion control

- [`uet` flows waited a timeout for acknowledgements that were never sent](bugs/n3-held-acknowledgements.md)
- [Every Ethernet NIC went by one link of endpoint 0](bugs/n4-one-link-for-all-nics.md)
- [The default `base_rtt` missed the longest path](bugs/n6-base-round-trip.md)
- [An incast under `rccc` never ended](bugs/e1-rccc-never-ends.md)
- [Timers that guarded nothing kept a run going](bugs/e2-idle-timers.md)
- [A failed message was still tried, packet by packet](bugs/e3-giving-up.md)
- [Under `rccc`, 50,000 messages that were sent together failed though nothing was dropped](bugs/many-flows-under-rccc.md)
- [A RoCE flow over several planes took a time that went by its sender's number](bugs/roce-over-planes-goes-by-the-senders-number.md)
- [Flows that are cut off retry for over a million events](bugs/cut-off-flows-retry-for-long.md)
- [Among credit routers, `nscc` and `rccc` did not spare a flood's victim](bugs/controls-overfilled-credit-buffers.md): its rule for waypoints is [replaced](fabric-defaults.md).
- [Following a path slowed short transfers, retransmissions and the simulator](bugs/following-a-path-had-costs.md): its first window is [replaced](fabric-defaults.md).
- [Lone flows left their links idle under `valiant`, and with small packets](bugs/lone-flows-left-their-links-idle.md)
- [Flows waited while their whole path was idle](bugs/m1-stalls.md)
- [Under `rccc`, a small message waited a timeout in an idle network](bugs/rccc-request-names-a-closed-message.md)
- [A connection that sprays kept sending into a dead plane](bugs/spraying-into-a-dead-plane.md)
- [`swift` slept for a thousand round trips after a short outage](bugs/swift-slept-after-an-outage.md)
- [Windows and targets went by another path than the packets took](bugs/windows-missed-detours.md)
- [Slow runs under routings with waypoints](bugs/slow-runs-with-waypoints.md)
- [A late acknowledgement halted a sound design](bugs/a-late-acknowledgement-halted-a-sound-design.md)
- [Answers left out what had arrived](bugs/answers-left-out-what-had-arrived.md)
- [Two congestion controls ignored class weights](bugs/controls-ignored-class-weights.md)
- [Counts, and time, ended in silence](bugs/counts-and-time-ended-in-silence.md)
- [Large acknowledgements crowded data out](bugs/large-acknowledgements-crowded-data-out.md)
- [Selective RoCE idled with no warning](bugs/selective-roce-idled-with-no-warning.md)

### Collectives and jobs

- [`endpoints.random` could draw another entry's RPC servers](bugs/q2-random-endpoints-and-rpc-servers.md)
- [A late in-network job changed earlier rows of `messages`](bugs/a-late-reduction-changed-earlier-rows.md)
- [Collectives were several times slower than their links](bugs/collectives-far-from-the-wire.md)
- [The default gather, scatter, broadcast or reduce was up to 2.6 times slower than a named one](bugs/defaults-of-rooted-collectives-were-slow.md)
- [Default algorithms went by formulas that could be several times out](bugs/defaults-went-by-crude-formulas.md)
- [A large double tree took up to 1.75 times its formula](bugs/double-tree-sent-whole-chunks.md)
- [Reductions in the network were 4 to 50 times too slow, or gave up](bugs/in-network-reduction-too-slow.md)
- [Jobs were not those that were asked for](bugs/jobs-not-as-asked.md)
- [Long sequences trained 9% too fast](bugs/long-sequences-trained-too-fast.md)
- [A reduction starved small messages, and changed a run before it began](bugs/reductions-disturbed-other-traffic.md)
- [A reduction held up wormhole routers, and counted its packets early](bugs/reductions-held-up-flits.md)
- [Default algorithms ignored that a flow keeps to one plane](bugs/defaults-ignored-pinned-planes.md)
- [Defaults of large groups misjudged `direct`](bugs/defaults-of-large-groups-misjudged-direct.md)
- [A preset's batch ignored its schedule](bugs/a-presets-batch-ignored-its-schedule.md)
- [Jobs that fit no GPU passed, and others were too quick](bugs/a-ranks-share-was-counted-five-ways.md)
- [A reduction's tree lay over dark circuits](bugs/a-reduction-tree-lay-over-dark-circuits.md)
- [Collectives escaped the library's limits, or depended on what should not matter](bugs/collectives-escaped-their-library.md)
- [Keys of a GPU were ignored in silence](bugs/keys-of-a-gpu-were-ignored-in-silence.md)
- [A token crossed to one rack several times](bugs/tokens-crossed-to-one-rack-several-times.md)
- [Two jobs each had all of the same GPUs](bugs/two-jobs-had-the-same-gpus.md)
- [Waits were booked to whatever was left](bugs/waits-were-booked-as-a-remainder.md)
- [DeepSeek-V3's preset dropped its schedule, and then did not fit](bugs/a-preset-dropped-its-schedule-and-did-not-fit.md)
- [A service held more caches than its memory has room for](bugs/caches-exceeded-the-memory.md)
- [A smaller default allreduce took twice as long](bugs/folding-outlasted-its-gain.md)
- [The order of paired passes turned on a picosecond](bugs/the-order-of-lanes-turned-on-a-picosecond.md)
- [Tokens never spread between the runs of one server](bugs/tokens-never-spread-between-runs.md)

### Traces

- [GOAL sends inside a server ran at the fabric's rate](bugs/n5-goal-sends-in-a-server.md)
- [A Chakra trace that lacked its last file ran with fewer ranks](bugs/q2-chakra-trace-without-its-last-file.md)
- [Traces from PyTorch were refused with advice that could not help](bugs/d-advice-for-pytorch-traces.md)
- [An empty trace passed `check` with no warning](bugs/empty-trace-passes-in-silence.md)
- [GOAL operations did not start in the documented order](bugs/goal-order-of-service.md)
- [A Chakra file with no metadata lost its first node](bugs/chakra-node-taken-for-metadata.md)
- [A Chakra trace hung, or ran as another job](bugs/chakra-ranks-disagree.md)
- [Congestion never lengthened a Chakra send](bugs/congestion-never-lengthened-a-chakra-send.md)
- [A Chakra trace before a very large one was no part of its job](bugs/first-chakra-trace-has-no-hash.md)
- [A PyTorch trace over gloo sent nothing](bugs/a-trace-over-gloo-sent-nothing.md)
- [Wildcards took time in the square of the messages that had overtaken a large one](bugs/wildcards-took-quadratic-time.md)

### Reading scenarios, tables and topologies

- [Keys that did nothing were accepted in silence](bugs/n14-keys-without-effect.md)
- [An endless file, and a graph with gaps, used up memory](bugs/q8-endless-files-and-sparse-graphs.md)
- [An edge list's heading `router1,router2` became a link](bugs/heading-becomes-a-link.md)
- [Host costs and algorithms that did nothing were accepted in silence](bugs/unused-costs-and-algorithms.md)
- [A bandwidth that a graph overrides could be varied without effect](bugs/overridden-bandwidth-is-varied.md)
- [Files that real tools write were refused](bugs/files-of-real-tools-refused.md)
- [GraphML from networkx was refused if an attribute had two types](bugs/graphml-keys-of-one-name.md)
- [A link's speed or latency was dropped, or taken from the wrong place](bugs/link-ratings-by-looks.md)
- [Nodes and cables of a topology file were merged, doubled or dropped](bugs/nodes-merged-or-dropped.md)
- [A file's own numbers were taken for positions](bugs/numbers-taken-for-positions.md)
- [Odd cells and hints at a unit were passed over in silence](bugs/odd-cells-under-second-names.md)
- [What the laws of inputs and of warnings found, and is still open](bugs/open-finds-of-the-laws-of-inputs-and-warnings.md)
- [Many outages or ignored keys took quadratic time to read](bugs/scenarios-took-quadratic-time-to-read.md)
- [Sizes were read a thousand times too small](bugs/sizes-a-thousand-times-too-small.md)
- [Small topology files took exponential or quadratic time](bugs/small-topology-files-cost-too-much.md)
- [Tables that spaces part were read in the wrong columns](bugs/spaces-shifted-a-tables-columns.md)
- [Of two columns for one thing, one was dropped in silence](bugs/two-columns-for-one-thing.md)
- [A unit in a title, a comment or a column of its own was dropped](bugs/units-apart-from-a-column-were-dropped.md)
- [A list of messages of which no line was understood ran as an empty one](bugs/unreadable-list-of-messages-ran-as-empty.md)
- [A number slid into an empty cell among spaces](bugs/a-number-slid-into-an-empty-cell.md)
- [Of two GraphML defaults, the first won](bugs/graphml-defaults-that-disagree.md)
- [The labels of a filtered frame became endpoints](bugs/labels-of-a-filtered-frame-became-endpoints.md)
- [A unit was dropped if its comment was worded otherwise](bugs/units-in-other-words-were-dropped.md)
- [Files were misread in silence, and ordinary ones were refused](bugs/files-misread-in-silence.md)
- [A distribution with a column of packets beside its sizes was refused](bugs/packets-beside-bytes-were-refused.md)

### Figures, warnings and forecasts

- [The steady window followed the first endpoint's link](bugs/n1-steady-window-follows-first-endpoint.md)
- [An idle network was called `saturated`, and a short overload had no warning](bugs/n2-idle-network-called-saturated.md)
- [The idle latency was too short where bandwidths differ](bugs/n7-idle-latency-where-bandwidths-differ.md)
- [The bisection counted local links at the global bandwidth](bugs/n9-bisection-by-tier.md)
- [The completion time counted failed messages, and an endpoint's mean latency overflowed](bugs/n13-completion-time-and-mean-latency.md)
- [Ethernet NICs never warned of a small window](bugs/n14-ethernet-windows.md)
- [Warnings about faults were missing or false](bugs/n14-warnings-about-faults.md)
- [The accepted load was above 1 in short intervals](bugs/q1-accepted-load-above-one.md)
- [The inventory counted queues for priority classes that no traffic has](bugs/q1-ethernet-buffers-of-unused-classes.md)
- [`outages` showed a link as repaired while another fault held it down](bugs/q1-outages-that-overlap.md)
- [`peak_queue_bytes` left out the packet that waited](bugs/q1-peak-queue-omits-the-packet.md)
- [`check` forecast too little memory for small runs](bugs/check-forecasts-too-little-for-small-runs.md)
- [Packets were sent twice with no warning, though nothing was lost](bugs/packets-sent-twice-in-silence.md)
- [An overloaded link had no warning beside a job](bugs/overload-beside-a-job.md)
- [A backlog that grew unevenly had no warning](bugs/a-backlog-that-grew-unevenly-had-no-warning.md)
- [A design that deadlocked, and a run that stopped early, met their expectations](bugs/a-deadlock-met-its-expectations.md)
- [`buffer_limited` was wrong both ways](bugs/buffer-limited-was-wrong-both-ways.md)
- [`check` forecast far too little for inference and all-to-alls](bugs/check-forecast-too-little-for-inference.md)
- [Figures and verdicts about links were wrong at their edges](bugs/figures-and-verdicts-of-links.md)
- [Figures were cut to fit, in silence](bugs/figures-cut-to-fit.md)
- [`idle_latency_ps` guessed the plane of a message's short packet](bugs/idle-latency-guessed-the-plane.md)
- [`idle_latency_ps` ignored connections in several planes](bugs/idle-latency-ignored-connections.md)
- [Traffic that began late was measured from time zero](bugs/late-traffic-is-measured-from-zero.md)
- [Overloads by lists, services and scale-up traffic had no warning](bugs/overloads-had-no-warning.md)
- [The overload of a timed list was missed, or falsely reported](bugs/overloads-of-lists-were-misjudged.md)
- [Partial tables counted bytes that were only booked](bugs/partial-tables-counted-booked-bytes.md)
- [The bisection counted dark and slow links at their full rate](bugs/the-bisection-counted-dark-and-slow-links.md)
- [An early message hid a list's overload](bugs/an-early-message-hid-a-lists-overload.md)
- [Figures disagreed with their definitions, or with each other](bugs/figures-disagreed-with-their-definitions.md)
- [Sign-offs passed on figures that were unknown or wrong](bugs/sign-offs-passed-on-figures-that-were-unknown-or-wrong.md)
- [The default window counted earlier messages, and what-ifs had wrong latencies](bugs/the-default-window-counted-earlier-messages.md)
- [Warnings named causes that were not counted](bugs/warnings-named-causes-that-were-not-counted.md)

### Sweeps, `saturate` and what-ifs

- [A what-if missed files that were added or removed](bugs/w6-what-if-misses-added-files.md)
- [`saturate` took failed messages for carried load](bugs/w15-saturate-counts-failed-messages.md)
- [`saturate` mixed two designs](bugs/w16-saturate-mixes-designs.md)
- [A sweep averaged unmeasured latencies as 0, and pooled two designs](bugs/w17-sweep-zeros-and-names.md)
- [In a sweep: a trace was held once for each run](bugs/h14-sweep-holds-traces.md)
- [Tasks of one sweep died on a beginning that another had removed](bugs/h15-removed-beginning.md)
- [Designs and `--from` were misread](bugs/q2-designs-and-from.md)
- [`saturate`'s `high` was not the lowest, and a full disk ended a sweep](bugs/q6-bounds-and-full-disks.md)
- [A sweep took its own log for the user's](bugs/log-cut-short-taken-for-the-users.md)
- [`saturate` missed an overload of a few flows](bugs/saturate-misses-a-few-flows.md)
- [`saturate` took a transient for the limit](bugs/saturate-takes-a-transient-for-the-limit.md)
- [`saturate` missed a slow flow on lossy links](bugs/saturate-misses-a-flow-on-lossy-links.md)
- [`saturate` was up to a tenth too high where one flow sets the limit](bugs/saturate-is-inexact-for-one-flow.md)
- [The last process of a shared sweep left runs undone, with status 0](bugs/shared-sweep-leaves-a-dead-process-runs.md)
- [A refused search had removed the earlier answer](bugs/refused-search-removes-the-answer.md)
- [`saturate` believed runs that were too short](bugs/saturate-believed-short-runs.md)
- [`saturate` took one unlucky message for an overload](bugs/saturate-took-bad-luck-for-an-overload.md)
- [A sweep lost an earlier release's rows once it had gained runs](bugs/stored-rows-are-dropped-after-an-addition.md)
- [A sweep's report drew another run, and a stored sweep lost rows](bugs/sweep-takes-other-runs-for-its-own.md)
- [Sweeps failed sound runs, or said the wrong thing of them](bugs/sweeps-failed-sound-runs.md)
- [After a power cut, all later copies of a dealt run's checkpoint were useless](bugs/a-power-cut-spoiled-all-later-copies.md)
- [`--seeds` dropped the rows of a sweep that an earlier release had stored without it](bugs/added-seeds-drop-stored-rows.md)
- [`saturate` is inexact where timeouts stall whole flows](bugs/saturate-has-too-few-stalls.md)
- [Dealt runs started from zero, and finished ones were deleted or computed again](bugs/dealt-runs-lost-their-work.md)
- [Dealt sweeps never ended, or failed sound runs](bugs/dealt-sweeps-that-never-ended.md)
- [A search ranked timeouts that estimates ignore, and refused a key that they read](bugs/searches-and-the-keys-that-estimates-read.md)
- [A sweep that never got a host replaced the folder's table](bugs/a-sweep-that-never-got-a-host-replaced-the-table.md)
- [Broken links failed a run that never stopped](bugs/broken-links-failed-a-run-that-never-stopped.md)
- [An earlier release's estimates and finalists did not open](bugs/stored-estimates-and-finalists-were-refused.md)

### The report, `explain` and Python

- [From Python: `until` gave the figures of a later time](bugs/w7-python-until.md)
- [Python's `report` drew another sweep](bugs/w18-python-sweeps-share-a-folder.md)
- [`explain` found congestion in an idle network](bugs/w19-explain-delay-in-an-idle-network.md)
- [`explain --since` could not see a store, and the report hid that it was of a part](bugs/q6-explain-since.md)
- [Names as formulas or gaps, and a damaged table](bugs/q10-others-data.md)
- [`explain --store` made a folder that was not there](bugs/explain-makes-a-store.md)
- [Python's `until` gave later figures in silence, if its `out` was past that time](bugs/python-until-in-a-later-folder.md)
- [Python's `keep_checkpoints` kept nothing after a plain call](bugs/python-keeps-no-checkpoints.md)
- [Python's `run` refused its own folder once a trace had been edited](bugs/python-refuses-an-edited-trace.md)
- [Python's `explain` gave the answer to another question](bugs/python-explain-reads-an-old-file.md)
- [The report drew two designs as one curve](bugs/report-merges-two-designs.md)
- [A report on a colleague's folder failed](bugs/report-on-a-colleagues-folder.md)
- [Python read other files than the program, through a link](bugs/python-follows-a-scenarios-link.md)
- [`explain` blamed the wrong link for flits, and refused reductions](bugs/explain-missed-flits-and-reductions.md)
- [`explain` overflowed on long runs](bugs/explain-overflowed-on-long-runs.md)
- [Python calls that keep other checkpoints shared a folder](bugs/python-calls-shared-a-folder.md)
- [`report` counted a folder twice](bugs/report-counted-a-folder-twice.md)
- [The report held every sample in memory](bugs/the-report-held-every-sample.md)
- [The report and `explain` left out faults, windows and runs](bugs/the-report-left-out-faults-and-runs.md)
- [Python and JSON lost types and warnings](bugs/values-lost-their-types.md)
- [`diff` lost a key whose value was `inf`](bugs/diff-lost-an-infinite-value.md)

### Tests and documents

- [Faults that no test made](bugs/t-blind-spots.md)
- [Tests that failed now and then](bugs/t-flaky-tests.md)
- [Checks that had been loosened](bugs/t-loosened-checks.md)
- [Tests that were skipped counted as passed](bugs/t-skipped-tests.md)
- [Tests that starve a host failed on a busy machine](bugs/t-starved-host-on-a-busy-machine.md)
- [Statements that were not true](bugs/d-statements-that-were-not-true.md)
- [Three leads that needed no change to the program](bugs/three-leads-that-are-no-bugs.md)
- [Plan 12 of `faults short` sometimes takes 126 s, which is no bug](bugs/plan-12-waits-two-minutes.md)
- [Two of the weakened rules tested nothing](bugs/weakened-rules-that-tested-nothing.md)
- [The random what-if test took a slow run for one that hangs](bugs/what-if-test-counts-another-scenarios-events.md)
- [Two tests lost a host for good before etcd had replaced a member](bugs/test-strikes-before-etcd-is-whole.md)
- [The documents contradicted each other](bugs/documents-contradict-each-other.md)
- [Some features never met in the random scenarios](bugs/features-never-met-in-random-scenarios.md)
- [The listening hid other rules from the simulation](bugs/listening-hid-the-rules-of-quorum.md)
- [Differential tests passed after a crash, and one failed a sound run](bugs/tests-that-hid-crashes.md)
- [The engine's tests had grown slow, and two had been loosened](bugs/the-engines-tests-were-slow-or-lenient.md)
- [`--help` left out exit status 4](bugs/the-help-left-out-status-4.md)
