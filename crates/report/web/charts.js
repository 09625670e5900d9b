// Plotly, in the page's style.

const PALETTE = ["#1f63b5", "#e07b1a", "#1d9a6c", "#c2417a", "#7454c4", "#17a2b8", "#8c6239", "#9aa521"];
const FAINT = "#5f6b7a";
const ALARM = "#b3261e";
/** A longer legend would crowd out its chart. Lines still give their names under the pointer. */
const LONGEST_LEGEND = 10;
/** For an axis of so many decades or more, the ticks in each that leave room for their labels. */
const LOG_TICKS = [
  [3.5, [1]],
  [1, [1, 2, 5]],
  [0.6, [1, 1.5, 2, 3, 5, 7]],
  [0, [1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8]],
];

const colour = (place) => PALETTE[place % PALETTE.length];

/** Plotly reads tags in labels, so all text that came from input goes through this. */
const plain = (text) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");

const chartBox = () => element("div.chart");

/** Draws in a box, or redraws. It waits until the box is on the page, and so has a width. */
function draw(box, traces, layout) {
  const named = traces.filter((trace) => trace.name && trace.showlegend !== false).length;
  const styled = {
    height: 320,
    margin: { l: 10, r: 16, t: 24, b: 10 },
    font: { family: getComputedStyle(document.body).fontFamily, size: 12, color: FAINT },
    showlegend: named > 1 && named <= LONGEST_LEGEND,
    legend: { orientation: "h", x: 0, y: 1.02, yanchor: "bottom", traceorder: "normal" },
    hovermode: "closest",
    hoverlabel: { namelength: -1 },
    ...layout,
  };
  const tools = { responsive: true, displaylogo: false, modeBarButtons: [["toImage", "resetScale2d"]] };
  queueMicrotask(() => Plotly.react(box, traces, styled, tools));
  return box;
}

const chart = (traces, layout) => draw(chartBox(), traces, layout);

function axis(title, more) {
  const lines = { gridcolor: "#edf0f4", linecolor: "#c9d0da", showline: true, zeroline: false };
  return {
    title: { text: title, standoff: 8, font: { size: 12 } },
    automargin: true,
    ticklabelstandoff: 3,
    ...lines,
    ...more,
  };
}

const shareAxis = (title, more) => axis(title, { tickformat: ".3~p", rangemode: "tozero", ...more });

/** A logarithmic axis for times in picoseconds, with round ticks among the x or y of some lines. */
function logTimeAxis(title, lines, along = "y") {
  const times = lines.flatMap((trace) => trace[along]).filter((value) => value > 0);
  const [low, high] = times.length ? [least(times), greatest(times)] : [1e6, 1e6];
  const decades = Math.log10(high / low);
  const [, steps] = LOG_TICKS.find(([span]) => decades >= span);
  const ticks = Array.from({ length: 19 }, (_, power) => steps.map((step) => step * 10 ** power)).flat();
  const range = decades < 0.3 ? [low / 1.3, high * 1.3].map(Math.log10) : undefined;
  return axis(title, { type: "log", tickvals: ticks, ticktext: ticks.map(time), range });
}

/** A linear axis of simulated time, and the picoseconds in its unit. */
function clock(end) {
  const unit = unitFor(end / 2, TIME_UNITS);
  const scale = axis("simulated time", { ticksuffix: ` ${unit.name}`, range: [0, end / unit.size] });
  return { unit: unit.size, axis: scale };
}

/** A line through some [x, y] points, each of which `describe` puts into words. */
function line(name, shade, points, describe, more) {
  return {
    name: plain(name),
    x: points.map(([x]) => x),
    y: points.map(([, y]) => y),
    hovertext: points.map((point) => describe(...point)),
    hoverinfo: "text+name",
    mode: points.length > 1 ? "lines" : "markers",
    marker: { color: shade, size: 7 },
    ...more,
    line: { color: shade, width: 2, ...more?.line },
  };
}

/** The same colour, for filling the area under a line. */
const wash = (shade) => ({ fill: "tozeroy", fillcolor: `${shade}22` });
