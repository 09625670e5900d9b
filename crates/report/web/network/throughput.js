// The time series, with the scenario's faults marked on it.

/** More labels than this would hide each other. All faults still get a line. */
const LABELLED_FAULTS = 6;
/** More outages of one link than this would hide the chart, so they get one band. */
const MARKED_FLAPS = 50;
/** In pixels: the height of a label, and about what a chart's margins and time axis take. */
const [LABEL_HEIGHT, CHART_FRAME] = [17, 80];

const seriesEnd = ({ network: { series } }) => series.interval_ps * series.accepted_load.length;

/** A column of the series as steps, since each value holds for a whole interval. */
function stepLine(name, shade, series, column, unit, describe, more) {
  const values = [...series[column], series[column].at(-1)];
  const points = values.map((value, place) => [(place * series.interval_ps) / unit, value, place]);
  const words = (start, value, place) =>
    place < series[column].length ? `${describe(value, place)}, from ${time(start * unit)}` : "";
  return line(name, shade, points, words, { ...more, line: { shape: "hv", ...more?.line } });
}

function loadLine(name, shade, { series }, unit, more) {
  const payload = (place) => rate((series.bytes_delivered[place] * 8e12) / series.interval_ps);
  const describe = (load, place) => `${percent(load)} (${payload(place)} of payload)`;
  return stepLine(name, shade, series, "accepted_load", unit, describe, more);
}

/** The moments of a fault up to `end`. One that lasts `until` a later time stands for many. */
function momentsOf({ what, at_ps, repair_ps, times, every_ps }, end) {
  const [every, repair] = [every_ps ?? 0, repair_ps ?? Infinity];
  const outages = at_ps > end ? 0 : every ? Math.min(times, Math.floor((end - at_ps) / every) + 1) : 1;
  if (outages > MARKED_FLAPS) {
    const until = Math.min(repair + (outages - 1) * every, end);
    return [{ at: at_ps, until, text: `${what} ${count(outages)} times`, shade: ALARM }];
  }
  const nth = (_, place) => [
    { at: at_ps + place * every, text: what, shade: ALARM },
    { at: repair + place * every, text: "repaired", shade: colour(2) },
  ];
  return Array.from({ length: outages }, nth).flat().filter(({ at }) => at <= end);
}

/** Plotly's shapes and annotations for the failures and repairs up to `end`. */
function faultMarks(runs, end, unit) {
  const moments = runs.flatMap((run) =>
    run.network.timetable.faults.flatMap((fault) => momentsOf(fault, Math.min(end, run.result.end_time_ps))),
  );
  const distinct = [...new Map(moments.map((moment) => [`${moment.at} ${moment.text}`, moment])).values()];
  const shape = ({ at, until, shade }) => ({
    ...(until ? { type: "rect", layer: "below", fillcolor: `${shade}18` } : { type: "line" }),
    x0: at / unit,
    x1: (until ?? at) / unit,
    yref: "paper",
    y0: 0,
    y1: 1,
    line: { color: shade, width: 1.5, dash: "dash" },
  });
  const label = ({ at, until, text, shade }, place) => ({
    text: plain(`${text}, ${time(at)}${until ? ` to ${time(until)}` : ""}`),
    x: at / unit,
    xanchor: at > 0.8 * end ? "right" : "left",
    yref: "paper",
    y: 1,
    yanchor: "top",
    xshift: at > 0.8 * end ? -3 : 3,
    yshift: -LABEL_HEIGHT * place,
    showarrow: false,
    font: { color: shade },
    bgcolor: "#ffffffcc",
  });
  distinct.sort((a, b) => a.at - b.at);
  // A band can't be understood without its label.
  const labelled = distinct.filter(({ until }, place) => until || place < LABELLED_FAULTS).slice(0, 2 * LABELLED_FAULTS);
  return { shapes: distinct.map(shape), annotations: labelled.map(label) };
}

function measuringWindow({ measure_from_ps: from, measure_to_ps: to }, end, unit) {
  if (from === null && to === null) return [];
  const span = { x0: (from ?? 0) / unit, x1: (to ?? end) / unit, yref: "paper", y0: 0, y1: 1 };
  const label = { text: "measuring window", textposition: "bottom center", font: { color: FAINT } };
  return [{ type: "rect", ...span, label, layer: "below", fillcolor: "#1b24300d", line: { width: 0 } }];
}

/** The layout of a chart of load with its faults' `marks`. It grows by a strip above the lines for their labels. */
function loadLayout(lines, marks, height) {
  const strip = LABEL_HEIGHT * marks.annotations.length;
  const range = [0, 1.1 * greatest(lines.flatMap((trace) => trace.y)) || 1];
  const domain = [0, 1 - strip / (height + strip - CHART_FRAME)];
  return { ...marks, height: height + strip, yaxis: shareAxis("accepted load", { range, domain }) };
}

function throughputSection(run) {
  const { series, timetable } = run.network;
  const end = seriesEnd(run);
  if (!end) return null;
  const { unit, axis: timeAxis } = clock(end);
  const marks = faultMarks([run], end, unit);
  const below = (lines, yaxis) =>
    chart(lines, { height: 250, xaxis: structuredClone(timeAxis), yaxis, shapes: marks.shapes });

  const load = [loadLine("accepted load", colour(0), run.network, unit, wash(colour(0)))];
  const shapes = [...measuringWindow(timetable, end, unit), ...marks.shapes];
  const latencies = [
    stepLine("mean", colour(0), series, "mean_latency_ps", unit, time),
    stepLine("max", colour(1), series, "max_latency_ps", unit, time),
  ];
  const losses = [
    stepLine("dropped", ALARM, series, "dropped", unit, count, wash(ALARM)),
    stepLine("retransmitted", colour(4), series, "retransmitted", unit, count, wash(colour(4))),
  ];
  const hasLosses = sum(series.dropped) + sum(series.retransmitted) > 0;
  const caption = `The share of all endpoints' bandwidth that was delivered, in each ${time(series.interval_ps)}.`;
  return section(
    "Throughput",
    card(
      { title: "Accepted load over time", caption, wide: true },
      chart(load, { ...loadLayout(load, marks, 280), xaxis: timeAxis, shapes }),
    ),
    card(
      { title: "Packet latency over time", wide: !hasLosses },
      below(latencies, logTimeAxis("latency", latencies)),
    ),
    hasLosses && card({ title: "Losses over time" }, below(losses, axis("packets", { rangemode: "tozero" }))),
  );
}
