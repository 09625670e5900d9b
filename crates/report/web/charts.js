// Plotly, in the page's style.

const PALETTE = [
  ...["#1f63b5", "#e07b1a", "#1d9a6c", "#c2417a", "#7454c4", "#17a2b8", "#8c6239", "#9aa521"],
  ...["#1b2430", "#e5484d", "#7fb2f0", "#e6b800", "#0b5d3b", "#f08fc0", "#4a1d7a", "#8a94a3"],
];
/** Where there are many lines, these tell apart those whose colours are close. */
const DASHES = ["solid", "dash", "dot"];
const SYMBOLS = ["circle", "square", "diamond", "triangle-up", "triangle-down"];
/** So many lines differ clearly by their colours alone, and their legend fits above the chart. */
const FEW_LINES = 8;
/** Nobody could find a line among more in a legend. Each has its name under the pointer. */
const MOST_IN_A_LEGEND = 60;
const FAINT = "#5f6b7a";
const ALARM = "#b3261e";
/** For an axis of so many decades or more, the ticks in each that leave room for their labels. */
const LOG_TICKS = [
  [3.5, [1]],
  [1, [1, 2, 5]],
  [0.6, [1, 1.5, 2, 3, 5, 7]],
  [0, [1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8]],
];

/** A different colour for every place. Past the palette, hues advance by the golden angle. */
function colour(place) {
  if (place < PALETTE.length) return PALETTE[place];
  const [turn, middle] = [place * Math.PI * (3 - Math.sqrt(5)), place % 2 ? 105 : 150];
  const channel = (third) => Math.round(middle + 85 * Math.cos(turn - (third * 2 * Math.PI) / 3));
  return `#${[0, 1, 2].map((third) => channel(third).toString(16).padStart(2, "0")).join("")}`;
}

/** How one of `total` lines looks. */
function lineStyle(place, total) {
  const pick = (options) => options[total > FEW_LINES ? place % options.length : 0];
  return { colour: colour(place), dash: pick(DASHES), symbol: pick(SYMBOLS) };
}

/** Plotly reads tags in labels, so all text that came from input goes through this. */
const plain = (text) => text.replaceAll("&", "&amp;").replaceAll("<", "&lt;").replaceAll(">", "&gt;");

const chartBox = () => element("div.chart");

/** A short legend goes above its chart. A long one goes below, and makes the chart taller. */
function legendLayout(traces, width, height) {
  const names = traces.filter((trace) => trace.name && trace.showlegend !== false).map((trace) => trace.name);
  if (names.length > MOST_IN_A_LEGEND) return { height, showlegend: false };
  const entryWidth = 55 + 6.5 * greatest(names.map((name) => name.length));
  const rows = Math.ceil(names.length / Math.max(1, Math.floor((width - 90) / entryWidth)));
  const legend = { orientation: "h", x: 0, traceorder: "normal" };
  if (names.length <= FEW_LINES && rows <= 2) {
    return { height, showlegend: names.length > 1, legend: { ...legend, y: 1.02, yanchor: "bottom" } };
  }
  // Plotly gives a legend that needs more room a scroll bar.
  const maxheight = Math.min(20 * rows + 14, 500);
  const below = { ...legend, yref: "container", y: 0, yanchor: "bottom", maxheight };
  return { height: height + maxheight, showlegend: true, legend: below };
}

/** Draws in a box, or redraws. It waits until the box is on the page, and so has a width. */
function draw(box, traces, { height = 320, ...layout }) {
  const style = {
    margin: { l: 10, r: 16, t: 24, b: 10 },
    font: { family: getComputedStyle(document.body).fontFamily, size: 12, color: FAINT },
    hovermode: "closest",
    hoverlabel: { namelength: -1 },
  };
  const tools = { responsive: true, displaylogo: false, modeBarButtons: [["toImage", "resetScale2d"]] };
  queueMicrotask(() => {
    const whole = { ...style, ...legendLayout(traces, box.clientWidth, height), ...layout };
    box.style.height = `${whole.height}px`;
    // Plotly.react would keep the first axes of the box, as those to go back to after a zoom.
    Plotly.newPlot(box, traces, whole, tools);
  });
  return box;
}

// Plotly does not redraw for paper, so there a chart is scaled to fit.
const drawings = () => document.querySelectorAll(".main-svg");
addEventListener("beforeprint", () =>
  drawings().forEach((svg) => svg.setAttribute("viewBox", `0 0 ${svg.getAttribute("width")} ${svg.getAttribute("height")}`)),
);
addEventListener("afterprint", () => drawings().forEach((svg) => svg.removeAttribute("viewBox")));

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
    ...more,
    marker: { color: shade, size: 7, ...more?.marker },
    line: { color: shade, width: 2, ...more?.line },
  };
}

/** The same colour, for filling the area under a line. */
const wash = (shade) => ({ fill: "tozeroy", fillcolor: `${shade}22` });
