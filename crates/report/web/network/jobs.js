// Jobs: how long an iteration takes, how much of that is not computing, and what each rank does when.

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

function inferenceCard(entries, settings) {
  const times = (found) => ["mean", "p50", "p99"].map((statistic) => time(found[statistic]));
  const row = (job, traffic) =>
    "time_to_first_token_ps" in job && [
      distributionName({ traffic }, settings),
      count(job.ranks),
      count(job.requests - job.unanswered_requests),
      tokenRate(job),
      ...times(job.time_to_first_token_ps),
      ...times(job.time_per_token_ps),
    ];
  const rows = entries.map(row).filter(Boolean);
  const tails = ["first token", "later tokens"].flatMap((name) => [`${name}: mean`, "p50", "p99"]);
  const caption = "A first token counts once its KV cache has reached the ranks that decode.";
  const headings = ["", "ranks", "requests answered", "tokens/s", ...tails];
  return rows.length > 0 && card({ title: "Inference", caption, wide: true }, table(headings, rows));
}

function tracesCard(entries, settings) {
  const row = ({ trace }, traffic) =>
    trace && [
      distributionName({ traffic }, settings),
      count(trace.operations),
      count(trace.unfinished_operations),
      trace.finished ? time(trace.end_time_ps) : "–",
    ];
  const rows = entries.map(row).filter(Boolean);
  const headings = ["", "operations", "unfinished", "finished at"];
  return rows.length > 0 && card({ title: "Traces", wide: true }, table(headings, rows));
}

function tokenRate(job) {
  return job.tokens_per_second ? count(Math.round(job.tokens_per_second)) : "–";
}

function jobsSection({ result, settings, network }) {
  const row = (job, traffic) =>
    "collectives" in job && [
      distributionName({ traffic }, settings),
      count(job.ranks),
      count(job.collective_count ?? job.collectives),
      time(job.iteration_time_ps),
      time(job.exposed_communication_ps),
      percent(job.exposed_communication_ps / job.iteration_time_ps),
      tokenRate(job),
    ];
  const rows = result.network.traffic.map(row).filter(Boolean);
  const headings = ["", "ranks", "collectives", "iteration time", "exposed communication", "its share", "tokens/s"];
  const caption =
    "Exposed communication is the part of an iteration in which the average rank does not compute. " +
    "That includes a pipeline's bubble, and waiting for stragglers.";
  return section(
    "Jobs",
    rows.length > 0 && card({ title: "Iterations", caption, wide: true }, table(headings, rows)),
    inferenceCard(result.network.traffic, settings),
    tracesCard(result.network.traffic, settings),
    network.timelines.map((timeline) => ranksCard(timeline, settings)),
  );
}
