// Means over seeds with their confidence intervals, and a chart of any result against any varied key.

const SCALES = [
  ["Linear", "linear"],
  ["Log", "log"],
];

/** "seed" in a list, if these runs are to be averaged over it; or an empty list. */
const seedKeys = (runs) => (runs.some((run) => run.is_sample) ? ["seed"] : []);

const warnsOf = (wanted) => (run) => warningsOf(run).some(({ code }) => code === wanted);

/** Why a point's figure can't be taken as it stands, the worst first. It has the first that `holds` for any of its runs. */
const DOUBTS = [
  {
    holds: (run) => !succeeded(run),
    symbol: () => "x",
    words: "did not complete",
    note: "At a cross, some seeds did not complete, and the mean is of the others alone. ",
  },
  {
    holds: warnsOf("out_of_memory"),
    symbol: () => "x-open",
    words: "out of memory",
    note: "At a hollow cross, a job needs more memory than its GPUs have. ",
  },
  {
    holds: warnsOf("saturated"),
    symbol: (usual) => `${usual}-open`,
    words: "saturated",
    note: "A hollow point is saturated: its latency grows with the run's length. ",
  },
  {
    holds: warnsOf("not_steady"),
    symbol: () => "hourglass-open",
    words: "not steady",
    note: "At an hourglass, a run was not in a steady state, and may be saturated. ",
  },
  {
    holds: isEstimate,
    symbol: (usual) => `${usual}-open`,
    words: "estimate",
    note: "A hollow point is a flow estimate. ",
  },
];

const doubtOf = (samples) => samples.some(succeeded) && DOUBTS.find((doubt) => samples.some(doubt.holds));

/** What the marks of these runs' points mean. */
function doubtsNote(runs) {
  const found = pointsOf(runs).map(doubtOf);
  return DOUBTS.filter((doubt) => found.includes(doubt)).map((doubt) => doubt.note).join("");
}

function groupBy(items, identify) {
  const groups = new Map();
  for (const item of items) {
    const identity = JSON.stringify(identify(item));
    groups.set(identity, [...(groups.get(identity) ?? []), item]);
  }
  return [...groups.values()];
}

/** Groups the runs that are samples of one point. Any other run is a point of its own. */
const pointsOf = (runs) =>
  groupBy(runs, (run) => (run.is_sample ? [run.name, run.model_version, { ...run.values, seed: 0 }] : runs.indexOf(run)));

/** The mean of the values that were measured, and half the width of its 95% interval, as in `summary.csv`. */
function estimate(values) {
  const samples = values.filter(Number.isFinite);
  const [first, size, freedom] = [samples[0], samples.length, samples.length - 1];
  const mean = size ? first + sum(samples.map((sample) => sample - first)) / size : null;
  if (size < 2) return { mean, error: null };
  const series = [1.5895, 2.5558, 2.8225, 2.3723, 1.96].reduce((total, term) => total / freedom + term);
  const student = [12.706, 4.303, 3.182, 2.776][freedom - 1] ?? series;
  const variance = sum(samples.map((sample) => (sample - mean) ** 2)) / freedom;
  return { mean, error: student * Math.sqrt(variance / size) };
}

/** A line with error bars through some points, each an [x, runs]. A point with no completed run leaves a gap. */
function meansLine(label, look, points, measure, format, more) {
  const means = points.map(([x, runs]) => {
    const { mean, error } = estimate(runs.filter(succeeded).map(measure));
    return [x, mean, error, runs];
  });
  const describe = (_, mean, error, runs) => {
    const doubt = doubtOf(runs);
    const share = doubt && runs.length > 1 ? `${runs.filter(doubt.holds).length} of ${runs.length} seeds ` : "";
    return format(mean) + (error ? ` ± ${format(error)}` : "") + (doubt ? `, ${share}${doubt.words}` : "");
  };
  const doubts = points.map(([, runs]) => doubtOf(runs));
  const errors = means.map(([, , error]) => error);
  return line(label, look.colour, means, describe, {
    mode: "lines+markers",
    line: { dash: look.dash },
    marker: {
      symbol: doubts.map((doubt) => (doubt ? doubt.symbol(look.symbol) : look.symbol)),
      size: doubts.map((doubt) => (doubt ? 11 : 7)),
      opacity: 1,
    },
    error_y: { array: errors, visible: errors.some(Boolean), color: look.colour, thickness: 1.2 },
    ...more,
  });
}

/** Every number in a result, as [name, value] pairs with the names of `results.csv`. */
function numbersIn(value, name) {
  if (typeof value !== "object") return typeof value === "number" ? [[name, value]] : [];
  return Object.entries(value ?? {}).flatMap(([key, part]) => numbersIn(part, name ? `${name}.${key}` : key));
}

/** A column's name in plain words: "iteration time". The traffic entry is named if a `run` has several. */
function figureName(name, run) {
  const [, entry, rest] = name.match(/^(?:network\.)?(?:traffic\.(\d+)\.)?(.*)$/s);
  const words = rest.replace(/_(ps|bps|bytes)\b/g, "").replace(/[._]/g, " ").replace("p999", "p99.9");
  const traffic = run.result.network?.traffic ?? [];
  const isClear = entry === undefined || (traffic.length === 1 && !(rest.split(".")[0] in run.result.network));
  return isClear ? words : `${words} of ${traffic[entry]?.name ?? `traffic ${entry}`}`;
}

const figureMenu = (names, first, run, pick) => menu("result", names, first, pick, (name) => figureName(name, run));

/** The `names` of all numbers in the runs that completed, the first of the `merits` among those, and a `measure` for each. */
function figuresOf(runs, merits) {
  const results = new Map(runs.filter(succeeded).map((run) => [run, new Map(numbersIn(run.result))]));
  const all = new Set([...results.values()].flatMap((numbers) => [...numbers.keys()]));
  const names = [...all].filter((name) => !["model_version", "version"].includes(name) && !name.includes(".expectations."));
  const merit = merits.find((name) => all.has(name)) ?? "events.real";
  return { names, merit, measure: (name) => (run) => results.get(run)?.get(name) };
}

/** How a `measure` is put on an axis. On a linear one, a time is in the unit that suits the largest. */
function scaleOf(runs, name, measure, scale) {
  const isTime = /_ps\b/.test(name);
  const largest = greatest(runs.map((run) => measure(run) ?? 0));
  const unit = isTime && scale === "linear" ? unitFor(largest, TIME_UNITS) : { size: 1 };
  const format = (value) => (isTime ? time(value * unit.size) : figure(value));
  return { isTime, format, scaled: (run) => measure(run) / unit.size, ticksuffix: isTime ? ` ${unit.name}` : "" };
}

/** Draws `measure` of the result `name` against the varied `key`, with a line for each value of the other keys. */
function drawSweep(box, runs, key, name, measure, scale) {
  const isOwn = ([part]) => part === key || part.startsWith(`${key}.`);
  // A design's name is text, even if it reads as a number.
  const isNumeric = key !== "design" && runs.every((run) => Number.isFinite(Number(run.values[key])));
  const place = (run) => {
    const own = run.varied.filter(isOwn);
    return isNumeric ? Number(run.values[key]) : plain(own.length === 1 ? own[0][1] : describeSettings(own));
  };
  const pooled = seedKeys(runs);
  const others = (run) => run.varied.filter((setting) => !isOwn(setting) && !pooled.includes(setting[0]));
  const { isTime, scaled, format, ticksuffix } = scaleOf(runs, name, measure, scale);
  // Names have no order, so no line joins them.
  const mode = key !== "design" && runs.every((run) => /^\d/.test(run.values[key])) ? "lines+markers" : "markers";
  const groups = groupBy(pointsOf(runs), ([run]) => [run.name, others(run)]);
  const lines = groups.map((group, number) => {
    const points = group.map((samples) => [place(samples[0]), samples]);
    if (isNumeric) points.sort(([a], [b]) => a - b);
    const [[first]] = group;
    const label = first.name || others(first).length ? labelOf(first.name, others(first)) : "";
    return meansLine(label, lineStyle(number, groups.length), points, scaled, format, { mode });
  });
  const xaxis = axis(plain(key), { type: isNumeric ? "linear" : "category" });
  const title = plain(figureName(name, runs.find(succeeded)));
  const yaxis = isTime && scale === "log" ? logTimeAxis(title, lines) : axis(title, { type: scale, ticksuffix });
  draw(box, lines, { height: 380, xaxis, yaxis });
}

/** It begins with the figure of merit against what was varied. */
function sweepCard(runs, merits) {
  const isCommon = (key) => runs.every((run) => key in run.values) && !seedKeys(runs).includes(key);
  const keys = Object.keys(runs[0].values).filter(isCommon);
  const { names, merit, measure } = figuresOf(runs, merits);
  if (!keys.length || !names.length) return null;

  const box = chartBox();
  const picked = {
    name: merit,
    key: keys.findLast((key) => Number.isFinite(Number(runs[0].values[key]))) ?? keys.at(-1),
  };
  const pick = (what) => (value) => {
    const { key, name, scale } = Object.assign(picked, { [what]: value });
    drawSweep(box, runs, key, name, measure(name), scale);
  };
  const controls = [
    figureMenu(names, merit, runs.find(succeeded), pick("name")),
    menu("against", keys, picked.key, pick("key")),
    choice(SCALES, pick("scale")),
  ];
  const pooling = seedKeys(runs).length > 0 && "Means over seeds, with 95% confidence intervals. ";
  const caption = [pooling, doubtsNote(runs)];
  return card({ title: "Any result against any key", caption, controls, wide: true }, box);
}
