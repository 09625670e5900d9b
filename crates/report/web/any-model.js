// The view of a model that has none of its own, such as PHOLD or a user's.

/** Every leaf of a result, as [dotted key, text]. */
function leaves(value, key = "") {
  if (value === null || typeof value !== "object") {
    if (typeof value !== "number") return [[key, String(value)]];
    return [
      [key, key.endsWith("_ps") ? time(value) : Number.isInteger(value) ? count(value) : figure(value)],
    ];
  }
  return Object.entries(value).flatMap(([name, part]) => leaves(part, key ? `${key}.${name}` : name));
}

function timelineCard({ name, timeline: { interval_ps, rows } }) {
  const { unit, axis: xaxis } = clock(interval_ps * rows.length);
  const points = rows.map((number, place) => [((place + 0.5) * interval_ps) / unit, number]);
  const trace = line(name, colour(0), points, (_, number) => plural(number, "row"), wash(colour(0)));
  const yaxis = axis(`rows in ${time(interval_ps)}`, { rangemode: "tozero" });
  return card({ title: `The ${name} table over time`, wide: true }, chart([trace], { xaxis, yaxis }));
}

const anyModelView = {
  suits: () => true,

  sections(run) {
    const { result, summary, tables } = run;
    return section(
      "Result",
      !succeeded(run) && !isPartial(run) && notice("bad", `The outcome is ${failureOf(run).word}.`),
      warningNotices(run),
      tiles(
        ["logical processes", count(result.logical_processes)],
        ["real events", count(result.events.real)],
        ["maintenance events", count(result.events.maintenance)],
        ["last real event", time(result.end_time_ps)],
      ),
      tables.filter((file) => file.timeline).map(timelineCard),
      card({ title: isPartial(run) ? "partial.json" : "result.json", wide: !summary }, table(null, leaves(result), { words: true })),
      summary && card({ title: "In the model's words" }, element("pre", summary)),
    );
  },

  conditions: () => [],

  comparison(runs) {
    const results = runs.map((run) => new Map(leaves(run.result)));
    const keys = [...new Set(results.flatMap((result) => [...result.keys()]))];
    const rows = keys.map((key) => [key, ...results.map((result) => result.get(key) ?? "–")]);
    const headings = runs.map((run) => [badge(run), outcomeFlag(run)]);
    return card({ title: "Results", wide: true }, table(["key", ...headings], rows));
  },
};
