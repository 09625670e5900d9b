// Heat maps of the routers' outputs, and how evenly they were used.

const HEAT = ["#e9f0f8", "#b4d1e6", "#f6df8c", "#f29a45", "#d23b30", "#5c0a2e"];
const HEAT_SCALE = HEAT.map((shade, place) => [place / (HEAT.length - 1), shade]);

const MAP_NAMES = { fabric: "Between routers", edge: "To endpoints", ports: "By port", pairs: "From–to" };
const MAP_CAPTIONS = {
  fabric: "Each router in its place, coloured by its links to other routers.",
  edge: "Each router in its place, coloured by its links to its endpoints.",
  ports: "Every output of every router. Ports to other routers come first, then those to endpoints.",
  pairs: "The links between routers, by where they start and end.",
};

const METRICS = [
  ["Busiest link", { key: "peak", format: percent, title: "utilisation", limit: 1 }],
  ["Mean", { key: "mean", format: percent, title: "utilisation", limit: 1 }],
  ["Stalls", { key: "stalls", format: roughly, title: "credit stalls" }],
  ["Peak queue", { key: "queue", format: bytes, title: "peak queue", base: 2 }],
];

function readCell(cell) {
  if (!cell) return null;
  const [links, mean, peak, busiest, stalls, queue, failed] = cell;
  return { links, mean, peak, busiest, stalls, queue, failed };
}

/** The coordinate of the middle of a cell, along axis 0 or 1. */
const middle = (map, along, place) => place * map.step[along] + (map.step[along] - 1) / 2;

/** A "router" or an "endpoint" by its number, and by any name that the topology's file gives it. */
function called(names, kind, number) {
  const name = names[kind][number];
  return name === undefined ? `${kind} ${number}` : `${kind} ${number} (${name})`;
}

function describeCell(map, names, cell, ...places) {
  const span = (place, along) => {
    const first = place * map.step[along];
    const last = Math.min(first + map.step[along], map.extent[along]) - 1;
    return map.titles[along] && `${map.titles[along]} ${first === last ? first : `${first}–${last}`}`;
  };
  return [
    !map.tiled && places.map(span).filter(Boolean).join(", "),
    `busiest: ${percent(cell.peak)}, at ${plain(called(names, "router", cell.busiest))}`,
    `mean of ${plural(cell.links, "link")}: ${percent(cell.mean)}`,
    `${plural(cell.stalls, "stall")}, peak queue ${bytes(cell.queue)}`,
    cell.failed && `${plural(cell.failed, "link")} went down`,
  ]
    .filter(Boolean)
    .join("<br>");
}

function mapAxis(map, along) {
  const range = [-0.5, Math.ceil(map.extent[along] / map.step[along]) * map.step[along] - 0.5];
  const ticks = {
    showticklabels: !map.tiled,
    tickformat: "d",
    dtick: map.extent[along] <= 16 ? 1 : undefined,
  };
  const bare = { range, showgrid: false, showline: false, ticks: "", constrain: "domain", ...ticks };
  if (along === 0 || !map.bands.length) return axis(map.titles[along], bare);
  const ends = [...map.bands.slice(1).map(([, first]) => first), map.extent[1]];
  const tickvals = map.bands.map(([, first], place) => (first + ends[place] - 1) / 2);
  return axis("", { ...bare, showticklabels: true, tickvals, ticktext: map.bands.map(([name]) => `${name} `) });
}

/**
 * The colours run from the coolest cell to the hottest: in a large network most cells are alike, and
 * a scale from zero would paint them all hot. It spans a fifth at least, so that noise stays faint,
 * but never goes past the `limit` of what is possible.
 */
function colourScale(values, { format, title, base = 10, limit = Infinity }) {
  const top = Math.min(Math.max(greatest(values), 1.25 * least(values)), limit) || 1;
  const low = Math.min(least(values), top / 1.25);
  const power = base ** Math.floor(Math.log((top - low) / 3) / Math.log(base));
  const step = [1, 2, 5].map((factor) => factor * power).find((size) => (top - low) / size <= 7) ?? power;
  const tickvals = Array.from({ length: 9 }, (_, place) => (Math.ceil(low / step) + place) * step);
  const bar = { title: { text: title, side: "right" }, thickness: 12, outlinewidth: 0 };
  const colorbar = { ...bar, tickvals, ticktext: tickvals.map(format) };
  return { zmin: low, zmax: top, colorscale: HEAT_SCALE, colorbar };
}

/** White lines between a map's bands, such as the tiers of a fat tree. */
function bandRules({ bands }) {
  const across = { type: "line", xref: "paper", x0: 0, x1: 1, line: { color: "white", width: 6 } };
  return bands.slice(1).map(([, first]) => ({ ...across, y0: first - 0.5, y1: first - 0.5 }));
}

/** Returns whether any of its links failed. */
function drawMap(box, map, metric, names) {
  const cells = map.cells.map((row) => row.map(readCell));
  const each = (view, blank) =>
    cells.map((row, y) => row.map((cell, x) => (cell ? view(cell, x, y) : blank)));
  const z = each((cell) => cell[metric.key], null);
  const [across, down] = [cells[0].length, cells.length];
  const gap = across <= 64 && down <= 32 ? 2 : 0;
  const isLabelled = across <= 16 && down <= 16;
  // Where the axes don't tell which router a cell is, the cell does.
  const isNamed = map.tiled && ["fabric", "edge"].includes(map.name) && map.step.every((step) => step === 1);
  const name = ({ busiest }) => plain(names.router[busiest] ?? `router ${busiest}`);
  const label = (cell) => (isNamed ? `${name(cell)}<br>` : "") + metric.format(cell[metric.key]);
  const heat = {
    type: "heatmap",
    x: cells[0].map((_, place) => middle(map, 0, place)),
    y: cells.map((_, place) => middle(map, 1, place)),
    z,
    hovertext: each((cell, x, y) => describeCell(map, names, cell, x, y), ""),
    hoverinfo: "text",
    hoverongaps: false,
    xgap: gap,
    ygap: gap,
    ...(isLabelled && { texttemplate: "%{text}", text: each(label, "") }),
    ...colourScale(z.flat().filter(Number.isFinite), metric),
  };
  const failed = each((cell, x, y) => cell.failed && [x, y])
    .flat()
    .filter(Boolean);
  const rings = (color, width) => ({
    mode: "markers",
    x: failed.map(([x]) => middle(map, 0, x) - (isLabelled ? 0.38 * map.step[0] : 0)),
    y: failed.map(([, y]) => middle(map, 1, y)),
    marker: { symbol: "circle-open", size: 12, color, line: { width } },
    hoverinfo: "skip",
  });
  const height = Math.min(440, 160 + 40 * down);
  draw(box, [heat, rings("white", 3.5), rings("#1b2430", 1.5)], {
    height,
    xaxis: mapAxis(map, 0),
    yaxis: mapAxis(map, 1),
    shapes: bandRules(map),
  });
  return failed.length > 0;
}

function heatMapCard(maps, names) {
  const [box, caption] = [chartBox(), element("span")];
  const lists = { map: maps.map((map) => [MAP_NAMES[map.name], map]), metric: METRICS };
  const controls = choices(lists, ({ map, metric }) => {
    const hasFailures = drawMap(box, map, metric, names);
    const [across, down] = map.step;
    caption.replaceChildren(
      MAP_CAPTIONS[map.name],
      across * down > 1 ? ` A cell covers ${across} × ${down}; point at it to find its busiest router.` : "",
      hasFailures ? " A ring marks where a link went down." : "",
    );
  });
  return card({ title: "Heat map", caption, controls, wide: true }, box);
}

/** Says what time the utilisations cover. Results from before they had a window cover the whole run. */
function periodMeasured(result) {
  const { from, to } = result.network.measuring_window_ps ?? { from: 0, to: result.end_time_ps };
  return `Utilisation is measured from ${time(from)} to ${time(to)}.`;
}

function spreadCard({ result, network }) {
  const trace = ({ kind, links, utilisation }, place) => {
    const points = utilisation.map((value, step) => [step / (utilisation.length - 1), value]);
    const describe = (share, value) => `${percent(share)} of them at ${percent(value)} or less`;
    return line(`${kind} (${count(links)})`, colour(place), points, describe);
  };
  const layout = {
    xaxis: shareAxis("links, from idlest to busiest", { range: [0, 1.005] }),
    yaxis: shareAxis("utilisation"),
    showlegend: true,
    height: 260,
  };
  const caption = `A flat line is a balanced load. ${periodMeasured(result)}`;
  return card({ title: "Balance", caption, wide: true }, chart(network.links.spreads.map(trace), layout));
}
