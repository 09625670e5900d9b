// An Ethernet fabric's queues, marks, trims and pauses over time.

function congestionSection(run) {
  const { series } = run.network;
  const end = seriesEnd(run);
  if (!end || !greatest(series.max_queue_bytes)) return null;
  const { unit, axis: timeAxis } = clock(end);
  const { shapes } = faultMarks([run], end, unit);
  const over = (lines, yaxis) =>
    chart(lines, { height: 250, xaxis: structuredClone(timeAxis), yaxis, shapes });
  const steps = (name, shade, column, describe) =>
    stepLine(name, shade, series, column, unit, describe, wash(shade));
  const counts = (title, lines) => over(lines, axis(title, { rangemode: "tozero" }));

  const queue = steps("longest queue", colour(0), "max_queue_bytes", bytes);
  const size = unitFor(greatest(queue.y), BYTE_UNITS, 1024);
  queue.y = queue.y.map((value) => value / size.size);
  const signals = [steps("marked", colour(1), "marked", count), steps("trimmed", ALARM, "trimmed", count)];
  const [hasSignals, hasPauses] = [sum(series.marked) + sum(series.trimmed) > 0, sum(series.pauses) > 0];
  const each = `in each ${time(series.interval_ps)}.`;
  return section(
    "Congestion",
    card(
      {
        title: "Queue depth over time",
        caption: `The most that waited for any one output, ${each}`,
        wide: hasSignals === hasPauses,
      },
      over([queue], axis("queue", { ticksuffix: ` ${size.name}`, rangemode: "tozero" })),
    ),
    hasSignals &&
      card(
        { title: "Marks and trims over time", caption: `The packets that reached their receivers so, ${each}` },
        counts("packets", signals),
      ),
    hasPauses &&
      card(
        { title: "Pauses over time", caption: `How often PFC stopped a link, ${each}` },
        counts("pauses", [steps("pauses", colour(4), "pauses", count)]),
      ),
  );
}
