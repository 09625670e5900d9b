// What tells runs apart.

/** A few [key, value] settings in a few words: "ugal, load 0.6". */
function describeSettings(settings) {
  const lastWord = (key) => key.split(".").at(-1);
  const words = settings.map(([key]) => lastWord(key));
  const phrase = ([key, value], place) => {
    if (words[place] === "kind") return value;
    const isClear = words.indexOf(words[place]) === words.lastIndexOf(words[place]);
    return `${isClear ? words[place] : key} ${value}`;
  };
  return settings.map(phrase).join(", ");
}

function labelOf({ name, values }) {
  return [name, describeSettings(Object.entries(values))].filter(Boolean).join(": ") || "run";
}

/** The keys that are not the same in all runs. */
function differingKeys(runs) {
  const keys = new Set(runs.flatMap((run) => Object.keys(run.settings)));
  return [...keys].filter((key) => runs.some((run) => run.settings[key] !== runs[0].settings[key])).sort();
}

/** Groups the runs that differ in nothing but the `free` keys. */
function designsOf(runs, free) {
  const keys = differingKeys(runs).filter((key) => !free.includes(key));
  const designs = new Map();
  for (const run of runs) {
    const settings = keys.filter((key) => key in run.settings).map((key) => [key, run.settings[key]]);
    const identity = JSON.stringify(settings);
    const label = keys.length > 3 ? run.label : describeSettings(settings) || "as given";
    if (!designs.has(identity)) designs.set(identity, { label, runs: [] });
    designs.get(identity).runs.push(run);
  }
  return [...designs.values()];
}

/** A colour for each design, if several were tried under various `conditions`; otherwise for each run. */
function colourRuns(runs, conditions) {
  const designs = designsOf(runs, conditions).map((design) => design.runs);
  const groups = conditions.length && designs.length > 1 ? designs : runs.map((run) => [run]);
  groups.forEach((group, place) => group.forEach((run) => (run.colour = colour(place))));
}

const badge = (run) => [swatch(run.colour), run.label];

/** The table of what differs. The runs of a sweep are named for their values, so it needs only list those. */
function differences(runs, keys) {
  const value = (run, key) => run.settings[key] ?? "–";
  if (runs.every((run) => !run.name)) {
    const values = (key) => [...new Set(runs.map((run) => value(run, key)))].join(" · ");
    return [["key", "values"], keys.map((key) => [key, values(key)])];
  }
  return keys.length > runs.length
    ? [["key", ...runs.map(badge)], keys.map((key) => [key, ...runs.map((run) => value(run, key))])]
    : [["run", ...keys], runs.map((run) => [badge(run), ...keys.map((key) => value(run, key))])];
}

function differencesCard(runs) {
  const keys = differingKeys(runs);
  const caption = keys.length
    ? "Every other setting is the same."
    : "Nothing: these are runs of one scenario.";
  const body = keys.length > 0 && table(...differences(runs, keys), { words: true });
  return card({ title: "What differs", caption, wide: true }, body);
}
