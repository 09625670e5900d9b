// What a design is signed off by: whether it can deadlock, and whether it meets its expectations.

const expectationsOf = (run) => run.result.network.expectations ?? [];

const unmetOf = (run) => expectationsOf(run).filter(({ met }) => !met);

/** A severity and a few words. The results of 0.1.0 have no proof. */
function deadlockVerdict({ result: { network } }) {
  if (network.deadlocked) return ["bad", "Deadlocked"];
  if (network.deadlock_free === false) return ["bad", "Can deadlock"];
  return network.deadlock_free ? ["good", "Free of deadlock"] : ["wary", "Not proved free of deadlock"];
}

function deadlockNotice(run) {
  const { deadlocked, deadlock_free, deadlock_cycle, packets } = run.result.network;
  if (deadlocked) {
    const story = "Each of these buffers waits for room in the next, and the last for the first.";
    const title = `The network deadlocked, with ${plural(packets.stuck, "packet")} stuck in it.`;
    return notice("bad", title, element("p", story), element("pre", deadlock_cycle.join("\n")));
  }
  const story = deadlock_free
    ? "No traffic can make its buffers wait for each other in a cycle."
    : "This run met no deadlock, but other traffic may. `warpsim check` says more.";
  return notice(...deadlockVerdict(run), element("p", withCode(story)));
}

function expectationsNotice(run) {
  const [all, unmet] = [expectationsOf(run), unmetOf(run).length];
  const row = ({ met, text }) => [element(met ? "span.flag.good" : "span.flag", met ? "met" : "not met"), text];
  const title = `Expectations met: ${all.length - unmet} of ${all.length}`;
  return all.length > 0 && notice(unmet ? "bad" : "good", title, table(null, all.map(row), { words: true }));
}

/** The same for several runs: how many have each verdict, and which miss what. */
function verdictsSection(runs) {
  const share = (some) => `${count(some.length)} of ${plural(runs.length, "run")}`;
  const list = (some, line) => some.length > 0 && element("pre", some.map(line).join("\n"));
  const proofs = groupBy(runs, deadlockVerdict).map((group) => {
    const [severity, words] = deadlockVerdict(group[0]);
    return notice(severity, `${words}: ${share(group)}`, severity !== "good" && list(group, (run) => run.label));
  });
  const judged = runs.filter((run) => expectationsOf(run).length);
  const [passed, missed] = [false, true].map((misses) => judged.filter((run) => unmetOf(run).length > 0 === misses));
  const misses = list(missed, (run) => `${run.label}: ${unmetOf(run).map(({ text }) => text).join("; ")}`);
  const title = `All expectations met: ${share(passed)}`;
  return section("Verdicts", proofs, judged.length > 0 && notice(missed.length ? "bad" : "good", title, misses));
}
