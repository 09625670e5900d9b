// Latency distributions: the body, where most are, and the tail, where the trouble is.

/** A statistic of some latencies. A result has zeros for them if none was measured. */
const measured = (latency, statistic) => (latency.max ? latency[statistic] : null);

const trafficName = (traffic, settings) => settings[`traffic.${traffic}.name`] ?? `traffic ${traffic}`;

function distributionName({ of, traffic }, settings) {
  if (traffic === null) return `${of}s`;
  return `${trafficName(traffic, settings)} (${settings[`traffic.${traffic}.kind`]})`;
}

/** "p99.9", for one in a thousand. */
function percentileName(rarity) {
  const digits = Math.max(0, Math.ceil(Math.log10(rarity) - 1e-9) - 2);
  return `p${(100 - 100 / rarity).toFixed(digits)}`;
}

function tailLine(name, shade, { tail }, more) {
  const describe = (rarity, latency) =>
    `${percentileName(rarity)} (1 in ${roughly(rarity)}): ${time(latency)}`;
  return line(name, shade, tail, describe, more);
}

/** Each step to the right is ten times rarer, so the tail gets as much room as the body. */
function drawTails(box, lines) {
  const decades = Math.ceil(Math.log10(greatest(lines.flatMap((trace) => trace.x))));
  const rarities = [2, ...Array.from({ length: decades }, (_, power) => 10 ** (power + 1))];
  const name = (rarity) => (rarity <= 1e5 ? percentileName(rarity) : `1 in ${roughly(rarity)}`);
  return draw(box, lines, {
    xaxis: axis("percentile", {
      type: "log",
      tickvals: rarities,
      ticktext: rarities.map(name),
      tickangle: 0,
    }),
    yaxis: logTimeAxis("latency", lines),
  });
}

function percentilesCard({ result: { network }, settings }) {
  const columns = ["min", "mean", "p50", "p99", "p999", "max"];
  const row = (name, latency, counts, finish) => [
    name,
    count(counts.delivered),
    count(counts.sent - counts.delivered),
    time(finish),
    ...columns.map((column) => time(measured(latency, column))),
  ];
  const entry = (sent, traffic) =>
    row(
      distributionName({ traffic }, settings),
      sent.message_latency_ps,
      sent.messages,
      sent.completion_time_ps,
    );
  const responses = ({ response_time_ps: times }, traffic) =>
    times && [
      `response time of ${trafficName(traffic, settings)}`,
      ...["", "", ""],
      ...columns.map((column) => time(measured(times, column))),
    ];
  const rows = [
    row("packets", network.packet_latency_ps, network.packets, network.completion_time_ps),
    row("messages", network.message_latency_ps, network.messages, network.completion_time_ps),
    ...(network.traffic.length > 1 ? network.traffic.map(entry) : []),
    ...network.traffic.map(responses).filter(Boolean),
  ];
  const headings = [
    "",
    "delivered",
    "not delivered",
    "last delivery",
    "min",
    "mean",
    "p50",
    "p99",
    "p99.9",
    "max",
  ];
  const caption =
    "A packet's latency runs from its first bit leaving, and a message's from its creation. " +
    "They count the messages created in the measuring window.";
  return card({ title: "Percentiles", caption, wide: true }, table(headings, rows));
}

function latencySection(run) {
  const curves = run.network.latency.map((distribution, place) => ({
    distribution,
    name: distributionName(distribution, run.settings),
    shade: colour(place),
    style: distribution.traffic === null ? null : { line: { dash: "dot", width: 1.8 } },
  }));
  const describe = (latency, share) => `${percent(share)} near ${time(latency)}`;
  const bodies = curves.map(({ name, shade, distribution, style }) =>
    line(name, shade, distribution.body, describe, style ?? wash(shade)),
  );
  const tails = curves.map(({ name, shade, distribution, style }) =>
    tailLine(name, shade, distribution, style),
  );
  const layout = { xaxis: logTimeAxis("latency", bodies, "x"), yaxis: shareAxis("share") };
  return section(
    "Latency",
    curves.length > 0 && [
      card({ title: "Distribution", caption: "Where most packets and messages are." }, chart(bodies, layout)),
      card({ title: "Tail", caption: "Each line ends at its single slowest." }, drawTails(chartBox(), tails)),
    ],
    percentilesCard(run),
  );
}
