// The view of a flow estimate, which has a few times and no tables.

function estimatedJobCard(entry, place) {
  const parts = entry.iteration_time_ps > 0 ? partsOfIteration(entry).filter(([, , length]) => length > 0) : [];
  if (!parts.length) return null;
  const unit = unitFor(entry.iteration_time_ps, TIME_UNITS);
  const bars = {
    type: "bar",
    orientation: "h",
    x: parts.map(([, , length]) => length / unit.size),
    y: parts.map(([label]) => `${label} `),
    text: parts.map(([, , length]) => `about ${time(length)}`),
    hoverinfo: "skip",
    marker: { color: "white", line: { color: parts.map(([, shade]) => shade), width: 2 } },
  };
  const layout = { xaxis: axis("time in an iteration (estimate)", { ticksuffix: ` ${unit.name}` }), yaxis: axis("", { autorange: "reversed" }) };
  return card({ title: `Where the time of ${entry.name ?? `traffic ${place}`} goes`, wide: true }, chart([bars], layout));
}

const estimateView = {
  suits: isEstimate,

  sections(run) {
    const { traffic = [], inventory = {}, expectations = [], completion_time_ps, endpoints, routers } = run.result.network;
    const guess = (value) => (Number.isFinite(value) ? `about ${time(value)}` : "–");
    const jobs = traffic.flatMap((entry, place) =>
      entry.iteration_time_ps ? [["iteration time", guess(entry.iteration_time_ps), entry.name ?? `traffic ${place}`]] : [],
    );
    const advice = "No packet was simulated, so it has no latencies, queues or losses. Run the scenario without `--fidelity flow` for a result.";
    return section(
      "Estimate",
      notice("wary", "This is a flow estimate, and not a result.", element("p", withCode(advice))),
      !succeeded(run) && notice("bad", failureOf(run).reason),
      expectations.length > 0 && notice("wary", `An estimate meets no expectation. This scenario has ${count(expectations.length)}.`),
      warningNotices(run),
      tiles(
        ...jobs,
        ["last delivery", guess(completion_time_ps), ""],
        [`${run.settings["topology.kind"]} endpoints`, count(endpoints), `on ${plural(routers, "router")}`],
        ...(inventory.price === undefined ? [] : [["price", roughly(inventory.price), `and ${count(inventory.watts)} W`]]),
      ),
      traffic.map(estimatedJobCard),
    );
  },

  conditions: () => [],

  merits: networkMerits,
};
