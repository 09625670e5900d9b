// What tells runs apart.

/** A place in a list says nothing without the list's name. */
const lastWord = (key) => key.match(/[^.]*(\.\d+)*$/)[0];

/** Each key's last word, if that tells it from the others. */
function shortKeys(keys) {
  const words = keys.map(lastWord);
  return words.map((word, place) => (word !== "kind" && words.indexOf(word) === words.lastIndexOf(word) ? word : keys[place]));
}

/** A few [key, value] settings in a few words: "ugal, load 0.6". */
function describeSettings(settings) {
  const names = shortKeys(settings.map(([key]) => key));
  const phrase = ([key, value], place) => (lastWord(key) === "kind" || key === "design" ? value : `${names[place]} ${value}`);
  return settings.map(phrase).join(", ");
}

/** A key or a figure that gives a traffic entry by its name, with that entry's position in the run instead. */
function positioned(key, run) {
  return key.replace(/^traffic\.([^.]+)/, (whole, name) => {
    const found = Object.entries(run.settings).find(([other, value]) => /^traffic\.\d+\.name$/.test(other) && value === name);
    return found && !/^\d+$/.test(name) ? found[0].replace(/\.name$/, "") : whole;
  });
}

/** Of the settings within the table `key`, a few that tell its values apart. Its `kind` is tried first. */
function distinguishingKeys(runs, key) {
  const inner = differingKeys(runs).filter((other) => other.startsWith(`${key}.`));
  const variety = (keys) =>
    new Set(runs.map((run) => JSON.stringify(keys.map((one) => run.settings[one])))).size;
  const isKind = (one) => one.endsWith(".kind");
  const candidates = [...inner.filter(isKind), ...inner.filter((one) => !isKind(one))];
  return candidates.reduce(
    (kept, one) => (variety([...kept, one]) > variety(kept) ? [...kept, one] : kept),
    [],
  );
}

/** Gives each run its `label`, and its sweep's values as `varied`, with a whole table cut down to what matters. */
function labelRuns(runs) {
  // A model's version is then one more setting, so no line or mean has two.
  const hasSeveralModels = differWithinAModel(runs, "model_version");
  if (hasSeveralModels) runs.forEach((run) => (run.settings.model_version = run.model_version));
  const keys = new Set(runs.flatMap((run) => Object.keys(run.values)));
  const parts = new Map([...keys].map((key) => [key, distinguishingKeys(runs, key)]));
  for (const run of runs) {
    run.varied = Object.entries(run.values).flatMap(([key, value]) => {
      const given = parts.get(key).filter((part) => part in run.settings);
      return given.length ? given.map((part) => [part, run.settings[part]]) : [[key, value]];
    });
    if (hasSeveralModels) run.varied.push(["model_version", run.model_version]);
    run.label = labelOf(run.name, run.varied);
  }
}

const differWithinAModel = (runs, key) =>
  groupBy(runs, (run) => run.model).some((group) => group.some((run) => run[key] !== group[0][key]));

/** Says so if the figures may differ because the simulator does. */
function modelsNotice(runs) {
  const key = ["model_version", "build"].find((one) => differWithinAModel(runs, one));
  if (!key) return null;
  const title =
    key === "build"
      ? "Different builds of the program made these runs, so their models may differ."
      : "These runs are of different versions of the model, so their figures may differ for that alone.";
  const row = (group) => [`${key} ${group[0][key]}`, plural(group.length, "run"), `such as ${group[0].label}`];
  return notice("wary", title, table(null, groupBy(runs, (run) => run[key]).map(row), { words: true }));
}

const labelOf = (name, settings) => [name, describeSettings(settings)].filter(Boolean).join(": ") || "run";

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
    // What differs among the trials of one search is its own doing.
    const settings = keys.filter((key) => key in run.settings && !run.is_trial).map((key) => [key, run.settings[key]]);
    const identity = JSON.stringify(run.is_trial ? run.name : settings);
    const varied = run.varied.filter(([key]) => !free.includes(positioned(key, run)));
    const isNamed = keys.length > 3 || (varied.length > 0 && !run.name);
    const label = run.is_trial ? run.name || "as given" : isNamed ? labelOf(run.name, varied) : describeSettings(settings) || "as given";
    if (!designs.has(identity)) designs.set(identity, { label, runs: [] });
    designs.get(identity).runs.push(run);
  }
  return [...designs.values()];
}

/** A line style for each design, if several were tried under various `conditions`; otherwise for each run. */
function styleRuns(runs, conditions) {
  const designs = designsOf(runs, conditions).map((design) => design.runs);
  const groups = conditions.length && designs.length > 1 ? designs : runs.map((run) => [run]);
  groups.forEach((group, place) =>
    group.forEach((run) => Object.assign(run, lineStyle(place, groups.length))),
  );
}

const badge = (run) => [swatch(run.colour), run.label];

/** What a run has for a key that it leaves out. That is no default if its table is of another kind, or is not there. */
function unsetValue(run, key, runs, defaults) {
  const kind = key.replace(/[^.]*$/, "kind");
  const isAlike = key === kind || runs.some((other) => key in other.settings && other.settings[kind] === run.settings[kind]);
  const entry = key.match(/^.*\.\d+\./)?.[0];
  const exists = !entry || Object.keys(run.settings).some((other) => other.startsWith(entry));
  if (!isAlike || !exists || key.startsWith("file ")) return "not given";
  const value = run.has_our_defaults && defaults[key.replace(/\.\d+\./g, ".*.")];
  return typeof value === "string" ? `${value} (default)` : "default";
}

/** The table of what differs. The runs of a sweep are named for their values, so it needs only list those. */
function differences(runs, keys, defaults) {
  const value = (run, key) => run.settings[key] ?? unsetValue(run, key, runs, defaults);
  if (runs.every((run) => !run.name)) {
    const values = (key) => [...new Set(runs.map((run) => value(run, key)))].join(" · ");
    return [["key", "values"], keys.map((key) => [key, values(key)])];
  }
  return keys.length > runs.length
    ? [["key", ...runs.map(badge)], keys.map((key) => [key, ...runs.map((run) => value(run, key))])]
    : [["run", ...keys], runs.map((run) => [badge(run), ...keys.map((key) => value(run, key))])];
}

function differencesCard(runs, defaults) {
  const keys = differingKeys(runs);
  const caption = keys.length
    ? "Every other setting is the same."
    : "Nothing: these are runs of one scenario.";
  const body = keys.length > 0 && table(...differences(runs, keys, defaults), { words: true });
  return card({ title: "What differs", caption, wide: true }, body);
}
