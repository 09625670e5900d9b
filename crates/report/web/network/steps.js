// Where the time of a job's iteration goes, and how its collectives ran.

const KINDS_OF_TRAFFIC = { tensor: "#e07b1a", context: "#e6b800", expert: "#c2417a", data: "#1d9a6c", pipeline: "#7454c4" };

/** Each traffic entry of some runs that `is` of a kind, with its `label`. Where they are `compared`, that names the run. */
function entriesOf(runs, is, compared) {
  const own = (run) => run.result.network.traffic.map((job, traffic) => ({ run, job, traffic })).filter(({ job }) => is(job));
  const label = ({ run, traffic }) => {
    const name = distributionName({ traffic }, run.settings);
    return !compared ? name : own(run).length === 1 ? run.label : `${run.label}: ${name}`;
  };
  return runs.flatMap(own).map((entry) => ({ ...entry, label: label(entry) }));
}

/** A table of entries, with those of the [heading, value, format] columns that any of them has a value for. */
function entriesTable(entries, columns) {
  const used = columns.filter(([, value]) => entries.some(({ job }) => Number.isFinite(value(job))));
  const flag = (run) => warnsOf("out_of_memory")(run) && element("span.flag", "out of memory");
  const row = ({ run, job, label }) => [[label, "memory_bytes" in job && flag(run)], ...used.map(([, value, format]) => format(value(job)))];
  return table(["", ...used.map(([heading]) => heading)], entries.map(row));
}

/** Earlier releases count a pipeline's bubble as exposed communication, and have no other part. */
const isSplit = (job) => "bubble_ps" in job;

const TOKEN_RATE = ["tokens/s", (job) => (job.tokens_per_second ? Math.round(job.tokens_per_second) : null), count];

function iterationsCard(entries) {
  const columns = [
    ["ranks", (job) => job.ranks, count],
    // Earlier releases have this count in place of the list.
    ["collectives", (job) => job.collective_count ?? job.collectives, count],
    ["iteration time", (job) => job.iteration_time_ps, time],
    ["computing", (job) => job.computing_ps, time],
    ["bubble", (job) => job.bubble_ps, time],
    ["exposed communication", (job) => job.exposed_communication_ps, time],
    ["its share", (job) => job.exposed_communication_ps / job.iteration_time_ps, percent],
    TOKEN_RATE,
    ["memory of a rank", (job) => job.memory_bytes, bytes],
  ];
  const caption = [
    "Exposed communication is the time in which the average rank only waits for the network, or for stragglers.",
    entries.some(({ job }) => !isSplit(job)) && " In a run of an earlier release, it includes a pipeline's bubble.",
  ];
  return entries.length > 0 && card({ title: "Iterations", caption, wide: true }, entriesTable(entries, columns));
}

/** The [name, colour, picoseconds] that add up to a job's iteration. */
function partsOfIteration(job) {
  const { iteration_time_ps: whole, exposed_communication_ps: exposed, exposed_by_kind_ps: kinds } = job;
  const computing = ["computing", colour(0), job.computing_ps ?? whole - exposed];
  if (!isSplit(job)) return [computing, ["exposed communication and bubble", "#8c6239", exposed]];
  const waits = kinds
    ? Object.entries(KINDS_OF_TRAFFIC).map(([kind, shade]) => [`exposed: ${kind}`, shade, kinds[kind]])
    : [["exposed communication", "#e5484d", exposed]];
  return [computing, ["bubble", "#8a94a3", job.bubble_ps], ...waits];
}

function iterationPartsCard(entries) {
  if (!entries.length) return null;
  const { unit, axis: xaxis } = clock(greatest(entries.map(({ job }) => job.iteration_time_ps)));
  const parts = entries.flatMap(({ job }, place) =>
    partsOfIteration(job).map(([name, shade, length]) => ({ name, shade, length, place, share: length / job.iteration_time_ps })),
  );
  const bars = groupBy(parts, (part) => part.name)
    .filter((group) => group.some((part) => part.length > 0))
    .map((group) => ({
      type: "bar",
      orientation: "h",
      name: group[0].name,
      x: group.map((part) => part.length / unit),
      y: group.map((part) => part.place),
      hovertext: group.map((part) => `${time(part.length)}, ${percent(part.share)}`),
      hoverinfo: "text+name",
      marker: { color: group[0].shade },
    }));
  const names = { tickvals: entries.map((_, place) => place), ticktext: entries.map(({ label }) => `${plain(label)} `) };
  const yaxis = axis("", { ...names, autorange: "reversed", showgrid: false });
  const layout = { height: 130 + 28 * entries.length, barmode: "stack", showlegend: true, xaxis, yaxis };
  return card({ title: "Where an iteration's time goes", wide: true }, chart(bars, layout));
}

function collectivesCard(entries) {
  const row = (label) => (it) => [
    label,
    it.operation,
    bytes(it.bytes),
    count(it.ranks),
    it.algorithm,
    it.protocol ?? "–",
    // GPU libraries give it in bytes.
    [rate(it.bus_bandwidth_bps), it.bus_bandwidth_bps > 0 && ` (${figure(it.bus_bandwidth_bps / 8e9)} GB/s)`],
  ];
  const rows = entries.flatMap(({ job, label }) => job.collectives.map(row(label)));
  const headings = ["", "operation", "size", "ranks", "algorithm", "protocol", "bus bandwidth"];
  return rows.length > 0 && card({ title: "Collectives", wide: true }, table(headings, rows));
}
