// Jobs, services and traces: their own figures, and what each rank does when.

/** What a timeline tells apart, and in which colour. */
const RANK_STATES = [
  ["idle or finished", "#edf0f4"],
  ["computing", "#1f63b5"],
  ["computing beside a collective", "#7fb2f0"],
  ["only in a collective", "#e07b1a"],
  ["waiting for a message", "#8a94a3"],
];

/** The place in RANK_STATES of a digit whose bits are computing, a collective and a receive. */
function rankState(digit) {
  const [computes, communicates, waits] = [1, 2, 4].map((bit) => Number(digit) & bit);
  if (computes) return communicates ? 2 : 1;
  return communicates ? 3 : waits ? 4 : 0;
}

function ranksCard({ traffic, from_ps, interval_ps, ranks }, settings) {
  const rows = Object.values(ranks).map((digits) => [...digits].map(rankState));
  const scale = clock(from_ps + interval_ps * rows[0].length);
  const band = ([, shade], place) => [place, place + 1].map((edge) => [edge / RANK_STATES.length, shade]);
  const map = {
    type: "heatmap",
    z: rows,
    zmin: -0.5,
    zmax: RANK_STATES.length - 0.5,
    x0: (from_ps + interval_ps / 2) / scale.unit,
    dx: interval_ps / scale.unit,
    y: Object.keys(ranks),
    ygap: 2,
    colorscale: RANK_STATES.flatMap(band),
    showscale: false,
    hovertext: rows.map((states) => states.map((state) => RANK_STATES[state][0])),
    hovertemplate: "rank %{y}: %{hovertext}<extra></extra>",
  };
  const layout = {
    height: 110 + 14 * rows.length,
    xaxis: scale.axis,
    yaxis: axis("rank", { type: "category", autorange: "reversed", showgrid: false }),
  };
  const key = RANK_STATES.map(([name, shade]) => [swatch(shade), `${name}\u2003`]);
  const title = `Timeline of ${trafficName(traffic, settings)}`;
  return card({ title, caption: key, wide: true }, chart([map], layout));
}

function inferenceCard(entries) {
  const times = (name, key) =>
    ["mean", "p50", "p99"].map((statistic, place) => [place ? statistic : `${name}: mean`, (job) => job[key]?.[statistic], time]);
  const columns = [
    ["ranks", (job) => job.ranks, count],
    ["requests answered", (job) => job.requests - job.unanswered_requests, count],
    TOKEN_RATE,
    ...times("first token", "time_to_first_token_ps"),
    ...times("later tokens", "time_per_token_ps"),
  ];
  const caption = "A first token counts once its KV cache has reached the ranks that decode.";
  return entries.length > 0 && card({ title: "Inference", caption, wide: true }, entriesTable(entries, columns));
}

function tracesCard(entries) {
  const columns = [
    ["operations", ({ trace }) => trace.operations, count],
    ["unfinished", ({ trace }) => trace.unfinished_operations, count],
    ["finished at", ({ trace }) => (trace.finished ? trace.end_time_ps : null), time],
  ];
  return entries.length > 0 && card({ title: "Traces", wide: true }, entriesTable(entries, columns));
}

/** Those of one run, or of some that are `compared`, whose rows are then named for their runs. */
function jobCards(runs, compared) {
  const entries = (some, is) => entriesOf(some, is, compared);
  // One seed stands for each point.
  const firsts = pointsOf(runs).map(([first]) => first);
  return [
    iterationsCard(entries(runs, (job) => "iteration_time_ps" in job)),
    iterationPartsCard(entries(firsts, (job) => job.iteration_time_ps > 0)),
    collectivesCard(entries(firsts, (job) => Array.isArray(job.collectives))),
    inferenceCard(entries(runs, (job) => "time_to_first_token_ps" in job)),
    tracesCard(entries(runs, (job) => job.trace)),
  ].filter(Boolean);
}

function jobsSection(run) {
  return section("Jobs", jobCards([run], false), run.network.timelines.map((timeline) => ranksCard(timeline, run.settings)));
}
