// Several networks side by side: latency against load, and their tails and throughput laid over each other.

const STATISTICS = [
  ["p99", "p99"],
  ["p99.9", "p999"],
  ["p50", "p50"],
  ["mean", "mean"],
];
const LATENCIES = [
  ["Messages", "message"],
  ["Packets", "packet"],
];

/** The first key of offered load that varies among runs that all have it, in a list; or an empty list. */
function loadKeys(runs) {
  const isLoad = (key) => /^traffic\.\d+\.load$/.test(key) && runs.every((run) => key in run.settings);
  return differingKeys(runs).filter(isLoad).slice(0, 1);
}

const hasLatency = (run) => succeeded(run) && run.result.network.packet_latency_ps.max > 0;

/** A line for each design, through `measure` of its runs in order of `load`. A failed run leaves a gap. */
function designLines(designs, load, measure, format) {
  return designs.map(({ label, runs }) => {
    const points = pointsOf(runs).map((samples) => [estimate(samples.map(load)).mean, samples]);
    points.sort(([a], [b]) => a - b);
    return meansLine(label, runs[0], points, (run) => measure(run.result.network), format);
  });
}

/** Against the offered load if that is what varies, and otherwise against the load that was accepted. */
function loadCards(runs) {
  const keys = loadKeys(runs);
  const [key] = keys;
  const free = [...keys, ...seedKeys(runs)];
  const designs = designsOf(runs, free).filter((design) => design.runs.some(succeeded));
  const load = (run) => (key ? Number(run.settings[key]) : succeeded(run) ? run.result.network.accepted_load : null);
  const xaxis = () => shareAxis(key ? `offered load (${key})` : "accepted load");

  const box = chartBox();
  const pickers = choices({ of: LATENCIES, statistic: STATISTICS }, ({ of, statistic }) => {
    const measure = (network) => measured(network[`${of}_latency_ps`], statistic);
    const lines = designLines(designs, load, measure, time);
    draw(box, lines, { xaxis: xaxis(), yaxis: logTimeAxis(`${of} latency`, lines) });
  });
  const heading = { title: "Latency against load", caption: doubtsNote(runs), controls: pickers };
  const latency = runs.some(hasLatency) && card(heading, box);
  if (!key) return [latency, completionCard(runs.filter(succeeded))];
  const accepted = designLines(designs, load, (network) => network.accepted_load, percent);
  const layout = { xaxis: xaxis(), yaxis: shareAxis("accepted load") };
  const hasWindow = runs.every((run) => run.network.timetable.measure_to_ps !== null);
  const caption = !hasWindow && "This includes the time to drain. For the steady state, set output.measure = \"steady\".";
  return [latency, card({ title: "Accepted against offered load", caption }, chart(accepted, layout))];
}

function completionCard(runs) {
  const times = runs.map((run) => run.result.network.completion_time_ps);
  const { unit, axis: xaxis } = clock(greatest(times) || 1);
  const places = runs.map((_, place) => place);
  const bars = {
    type: "bar",
    orientation: "h",
    x: times.map((finish) => finish / unit),
    y: places,
    text: times.map(time),
    hoverinfo: "skip",
    marker: { color: runs.map((run) => run.colour) },
  };
  const names = {
    tickvals: places,
    ticktext: runs.map((run) => `${plain(run.label)} `),
    autorange: "reversed",
  };
  const layout = { height: Math.max(320, 18 * runs.length), xaxis, yaxis: axis("", names) };
  return card({ title: "Time to the last delivery" }, chart([bars], layout));
}

/** [label, runs] pairs. Several designs at several loads would be a tangle, so they are shown a load at a time. */
function overlays(runs) {
  const keys = loadKeys(runs);
  const designs = designsOf(runs, keys).length;
  if (!keys.length || designs === 1 || designs === runs.length) return [["all", runs]];
  const load = (run) => Number(run.settings[keys[0]]);
  const loads = [...new Set(runs.map(load))].sort((a, b) => a - b);
  return loads.map((value) => [percent(value), runs.filter((run) => load(run) === value)]);
}

/** One seed stands for each point. */
function overlayCards(ranked) {
  const all = pointsOf(ranked.filter((run) => run.is_in_full)).map(([first]) => first);
  if (!all.length) return null;
  const points = pointsOf(ranked).length;
  const caption = all.length < points && `Of ${all.length} of the ${count(points)} points.`;
  const [tails, throughputs] = [chartBox(), chartBox()];
  const dashed = (run) => ({ line: { dash: run.dash } });
  const tailControls = choices({ of: LATENCIES, runs: overlays(all) }, ({ of, runs }) => {
    const whole = (run) => run.network.latency.filter((found) => found.of === of && found.traffic === null);
    drawTails(
      tails,
      runs.flatMap((run) => whole(run).map((found) => tailLine(run.label, run.colour, found, dashed(run)))),
    );
  });
  const throughputControls = choice(overlays(all), (runs) => {
    const end = greatest(runs.map(seriesEnd));
    const { unit, axis: xaxis } = clock(end);
    const lines = runs.map((run) => loadLine(run.label, run.colour, run.network, unit, dashed(run)));
    draw(throughputs, lines, { xaxis, ...loadLayout(lines, faultMarks(runs, end, unit), 320) });
  });
  return [
    all.some(hasLatency) && card({ title: "Tails", caption, controls: tailControls }, tails),
    card({ title: "Accepted load over time", caption, controls: throughputControls }, throughputs),
  ];
}

/** What each network is built from, unless all are alike. A row is named for the values that only some rows have. */
function inventoriesCard(runs) {
  const inventoryOf = (run) => run.result.network.inventory;
  const groups = groupBy(runs.filter(inventoryOf), (run) => [run.name, run.values.design, inventoryOf(run)]);
  if (groupBy(groups, ([run]) => inventoryOf(run)).length < 2) return null;
  const valuesOf = (key, some) => [...new Set(some.map((run) => new Map(run.varied).get(key)))];
  const costs = COSTS.filter(([, cost]) => groups.some(([run]) => inventoryOf(run)[cost] > 0)).map(([, cost]) => cost);
  const row = (group) => {
    const [first] = group;
    const own = first.varied.filter(([key]) => valuesOf(key, group).length < valuesOf(key, runs).length);
    const { routers, max_radix, links, buffer_bytes_per_router, bisection_bandwidth_bps } = inventoryOf(first);
    const counts = [first.result.network.endpoints, routers, max_radix, links.local, links.global].map(count);
    const label = labelOf(first.name, own.map(([key]) => [key, valuesOf(key, group).join(" or ")]));
    const amounts = costs.map((cost) => count(inventoryOf(first)[cost]));
    return [label, ...counts, bytes(buffer_bytes_per_router), rate(bisection_bandwidth_bps), ...amounts];
  };
  const parts = ["endpoints", "routers", "radix", "local links", "global links", "a router's buffers"];
  return card({ title: "Inventories", wide: true }, table(["design", ...parts, "bisection", ...costs], groups.map(row)));
}

/** A failed run shows no load or latency: it would look fast, because its slowest messages never arrived. */
function resultsCard(runs) {
  const row = (run) => {
    const { network } = run.result;
    const figures = [
      percent(network.accepted_load),
      ...["p50", "p99"].map((statistic) => time(measured(network.packet_latency_ps, statistic))),
      ...["p50", "p99", "p999"].map((statistic) => time(measured(network.message_latency_ps, statistic))),
      time(network.completion_time_ps),
      figure(network.mean_hops),
    ];
    return [
      badge(run),
      outcomeFlag(run) || "completed",
      ...figures.map((text) => (succeeded(run) ? text : "–")),
      count(network.packets.dropped),
      count(network.messages.failed),
      warningFlags(run),
    ];
  };
  const latencies = ["packet p50", "packet p99", "message p50", "message p99", "message p99.9"];
  const losses = ["packets dropped", "messages failed"];
  const headings = [
    "run",
    "outcome",
    "accepted load",
    ...latencies,
    "last delivery",
    "hops",
    ...losses,
    "warnings",
  ];
  return card({ title: "Results", wide: true }, table(headings, runs.map(row)));
}
