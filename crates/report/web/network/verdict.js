// What a design is signed off by: whether it can deadlock, and whether it meets its expectations.

/** A run that stopped early is not judged, though the partial results of 0.2.0 have verdicts. */
const expectationsOf = (run) => (isPartial(run) ? [] : (run.result.network.expectations ?? []));

const unmetOf = (run) => expectationsOf(run).filter(({ met }) => !met);

/** The units of a figure, with their base, by the word in its name that tells them. */
const FIGURE_UNITS = new Map([
  ["ps", [TIME_UNITS]],
  ["bps", [RATE_UNITS]],
  ["bytes", [BYTE_UNITS, 1024]],
]);

/** Its value and its bounds in one unit, to four significant digits or as many more as tell them apart. */
function describeExpectation(expectation) {
  const { figure: name, value, text } = expectation;
  const units = name.split(/[._]/).map((word) => FIGURE_UNITS.get(word)).find(Boolean);
  const keys = ["at_least", "at_most", "equals"].filter((key) => key in expectation);
  const bounds = keys.map((key) => expectation[key]);
  if (!units || !Number.isFinite(value)) return text;
  const unit = unitFor(greatest(bounds) || value, ...units);
  const show = (number, digits) =>
    `${(number / unit.size).toLocaleString("en", { maximumSignificantDigits: digits })} ${unit.name}`;
  let digits = 4;
  while (digits < 17 && bounds.some((bound) => bound !== value && show(bound, digits) === show(value, digits))) digits++;
  const term = (key) => (key === "equals" ? "" : `${key.replace("_", " ")} `) + show(expectation[key], digits);
  return `${name} is ${show(value, digits)}, and must be ${keys.map(term).join(" and ")}`;
}

/** With how many virtual channels a verdict on deadlock holds. Ethernet has none. */
function channelsNote({ settings }) {
  if (settings["router.kind"] === "ethernet") return "";
  const given = settings["router.virtual_channels"];
  return given
    ? ` That is with ${plural(Number(given), "virtual channel")} for each link and priority class.`
    : " That is with no limit on virtual channels: the routing has those that `warpsim check` counts, and detours take more." +
        " Set `router.virtual_channels` for a verdict on the number that your routers have.";
}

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
  return notice(...deadlockVerdict(run), element("p", withCode(story + channelsNote(run))));
}

function expectationsNotice(run) {
  const [all, unmet] = [expectationsOf(run), unmetOf(run).length];
  const flag = ({ met }) => element(met ? "span.flag.good" : "span.flag", met ? "met" : "not met");
  const row = (expectation) => [flag(expectation), describeExpectation(expectation)];
  const title = unmet ? `Expectations not met: ${unmet} of ${all.length}` : `Expectations met: ${all.length} of ${all.length}`;
  return all.length > 0 && notice(unmet ? "bad" : "good", title, table(null, all.map(row), { words: true }));
}

/** The same for several runs: how many have each verdict, and which miss what. Those without a result count too. */
function verdictsSection(runs, resultless) {
  const share = (some) => `${count(some.length)} of ${plural(runs.length + resultless.length, "run")}`;
  const list = (some, line) => some.length > 0 && element("pre", some.map(line).join("\n"));
  const proofs = groupBy(runs, deadlockVerdict).map((group) => {
    const [severity, words] = deadlockVerdict(group[0]);
    return notice(severity, `${words}: ${share(group)}`, severity !== "good" && list(group, (run) => run.label));
  });
  const judged = runs.filter((run) => expectationsOf(run).length);
  const [passed, missed] = [false, true].map((misses) => judged.filter((run) => unmetOf(run).length > 0 === misses));
  const misses = list(missed, (run) => `${run.label}: ${unmetOf(run).map(describeExpectation).join("; ")}`);
  const title = missed.length ? `Expectations not met: ${share(missed)}` : `All expectations met: ${share(passed)}`;
  const unjudged = [...resultless, ...runs.filter(isPartial)];
  const doubt = unjudged.some((run) => run.diagnostic || run.crash) ? "bad" : "wary";
  const reasons = list(unjudged, (run) => `${run.label}: ${failureOf(run).word}`);
  const gaps = reasons && notice(doubt, `Not judged: ${share(unjudged)}`, reasons);
  const broken = runs.filter((run) => ["lossy", "unfinished"].includes(failureOf(run)?.word));
  const outcomes = list(broken, (run) => `${run.label}: ${failureOf(run).word}`);
  const losses = outcomes && notice("bad", `Did not complete: ${share(broken)}`, outcomes);
  const severity = missed.length ? "bad" : gaps ? doubt : "good";
  return section("Verdicts", worstFirst(gaps, losses, proofs, judged.length > 0 && notice(severity, title, misses)));
}
