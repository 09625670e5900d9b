// Completion time and slowdown by the size of a message, for a run that recorded its messages.

function sizeAxis(classes) {
  const [low, high] = [classes[0].mean_bytes / 2, classes.at(-1).mean_bytes * 2];
  const step = high / low > 512 ? 4 : 2;
  const ticks = Array.from({ length: 40 }, (_, power) => step ** power);
  const range = [low, high].map(Math.log10);
  return axis("message size", { type: "log", range, tickvals: ticks, ticktext: ticks.map(bytes) });
}

function sizesSection({ network: { sizes } }) {
  if (!sizes.length) return null;
  const lines = (column, format) =>
    ["p50", "p99"].map((percentile, place) => {
      const points = sizes.map((each) => [each.mean_bytes, each[column][percentile], each.count]);
      const describe = (size, value, many) =>
        `${format(value)}, of ${plural(many, "message")} of about ${bytes(size)}`;
      return line(percentile, colour(place), points, describe, { mode: "lines+markers" });
    });
  const times = lines("completion_ps", time);
  const slowdowns = lines("slowdown", (factor) => `${figure(factor)}×`);
  return section(
    "Message sizes",
    card(
      {
        title: "Completion time by size",
        caption: "From a message's creation to its last bit, or on Ethernet to its last acknowledgement.",
      },
      chart(times, { xaxis: sizeAxis(sizes), yaxis: logTimeAxis("completion time", times) }),
    ),
    sizes.some((each) => each.slowdown.p50) &&
      card(
        { title: "Slowdown by size", caption: "Latency, over what it would be in an idle network." },
        chart(slowdowns, {
          xaxis: sizeAxis(sizes),
          yaxis: axis("slowdown", { ticksuffix: "×", rangemode: "tozero" }),
        }),
      ),
  );
}
