// The links and connections that a scenario watches, over time.

/** Each chart's name, its quantities with their labels, their format, and any units with their base. */
const PROBE_CHARTS = [
  ["queue", { queue_bytes: "channel or class" }, bytes, BYTE_UNITS, 1024],
  ["use", { utilisation: "sending", paused: "paused, class" }, percent],
  ["window", { window_bytes: "window, class", in_flight_bytes: "in flight, class" }, bytes, BYTE_UNITS, 1024],
  ["rate", { rate_bps: "class" }, rate, RATE_UNITS],
  ["round trip", { round_trip_ps: "class" }, time, TIME_UNITS],
];

/** Says so if a chart has fewer points than the table has samples. */
function mergingNote(lines) {
  const samples = greatest(lines.map((line) => line.samples_per_point));
  if (samples < 2) return null;
  return lines[0].quantity === "queue_bytes"
    ? `Each point is the highest of up to ${count(samples)} samples.`
    : `Each point is the mean of up to ${count(samples)} samples, so the probes table may have higher peaks.`;
}

function probeCard(run, probe, [usualName, labels, format, units, base]) {
  const drawn = probe.lines.filter(({ quantity }) => quantity in labels);
  if (!drawn.length) return null;
  // Not every congestion control reports a window.
  const name = drawn.every(({ quantity }) => quantity === "in_flight_bytes") ? "bytes in flight" : usualName;
  const end = seriesEnd(run);
  const { unit, axis: xaxis } = clock(end);
  const largest = greatest(drawn.flatMap(({ points }) => points.map(([, value]) => value)));
  const scale = units ? unitFor(largest, units, base) : { size: 1 };
  const lines = drawn.map(({ quantity, channel, points }, place) =>
    line(
      `${labels[quantity]} ${channel ?? ""}`.trim(),
      colour(place),
      points.map(([at, value]) => [at / unit, value / scale.size]),
      (at, value) => `${format(value * scale.size)} at ${time(at * unit)}`,
    ),
  );
  const yaxis = units ? axis(name, { ticksuffix: ` ${scale.name}`, rangemode: "tozero" }) : shareAxis(name);
  const { shapes } = faultMarks([run], end, unit);
  const heading = { title: `${probe.title}: ${name}`, caption: mergingNote(drawn) };
  return card(heading, chart(lines, { height: 250, xaxis, yaxis, shapes }));
}

function probesSection(run) {
  const cards = (probe) =>
    probe.lines.length
      ? PROBE_CHARTS.map((kind) => probeCard(run, probe, kind))
      : card({ title: probe.title, caption: "It had nothing to show at any sample." });
  return section("Probes", run.network.probes.flatMap(cards));
}
