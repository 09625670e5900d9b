// Lays out the page: the runs side by side if there are several, and then one run in full.

/**
 * A view draws runs that have a result: `sections(run)` one, and `comparison(runs, hasAnswer)` several. Its
 * `conditions(runs)` are the keys that say how a design was tried, and are not part of the design.
 * It may have `verdicts(runs, resultless)`, which lead the page, and `merits(runs)`, the results that matter most.
 * A run gets the first view that `suits` it.
 */
const VIEWS = [estimateView, networkView, anyModelView];

const viewOf = (run) => VIEWS.find((view) => view.suits(run));

/** A sweep's finalists are only judged here, since they may be of another scenario than its other runs. */
function comparisonSections(all, pending, defaults, hasAnswer) {
  const runs = all.filter((run) => !run.is_finalist);
  const ask = (what, some, ...more) =>
    groupBy(some.filter((run) => run.result), (run) => VIEWS.indexOf(viewOf(run))).flatMap(
      (group) => viewOf(group[0])[what]?.(group, ...more) ?? [],
    );
  const resultless = [...all.filter((run) => !run.result), ...pending.map((run) => ({ ...run, label: pendingLabel(run) }))];
  const notices = [modelsNotice(runs), failuresNotice(runs), warningsNotice(runs)];
  const simulated = runs.filter((run) => !isEstimate(run));
  const cards = [
    differencesCard(runs, defaults),
    sweepCard(runs, ask("merits", runs)),
    ask("comparison", runs, hasAnswer),
    simulated.length > 0 && executionsCard(simulated),
  ];
  return [ask("verdicts", all, resultless), section("Side by side", notices, cards)];
}

const pendingLabel = (run) => labelOf(run.name, Object.entries(run.values));

function pendingSection(pending) {
  const list = (severity, why, lines) =>
    lines.length > 0 &&
    notice(
      severity,
      `Left out, as ${why}: ${plural(lines.length, "run")}.`,
      element("pre", lines.join("\n")),
    );
  const crashed = pending.filter((run) => run.crash).map((run) => `${pendingLabel(run)}: ${run.crash}`);
  const waiting = pending.filter((run) => !run.crash).map(pendingLabel);
  return section("Still to come", list("bad", "crashed", crashed), list("wary", "not finished", waiting));
}

/** Each section of a run that is `among` others names it. */
function showRun(box, run, among) {
  box.querySelectorAll(".chart").forEach((old) => Plotly.purge(old));
  const outcome = (!run.result || isPartial(run)) && section("Outcome", outcomeNotice(run));
  const findings = run.result && viewOf(run).sections(run);
  box.replaceChildren(element("div", outcome, findings, !isEstimate(run) && executionSection(run), recordSection(run)));
  if (among) box.querySelectorAll("h2").forEach((heading) => heading.append(element("span.whose", badge(run))));
}

function showContents() {
  const link = (heading) => Object.assign(element("a", heading.firstChild.data), { href: `#${heading.parentNode.id}` });
  document.querySelector("nav").replaceChildren(...[...document.querySelectorAll("h2")].map(link));
}

/** Its `parts`, and a way to make a button that picks a run, if that is on the page in full. */
function runPicker(all, box) {
  const runs = all.filter((run) => run.is_in_full || isEstimate(run));
  const others =
    runs.length < all.length &&
    `These are ${runs.length} of the ${count(all.length)} runs. For any other, give its folder to warpsim report.`;
  const list = select(runs.map((run) => run.label));
  const label = element("label.picker", "One run in full", list);
  const show = () => {
    showRun(box, runs[list.selectedIndex], true);
    showContents();
  };
  list.addEventListener("change", show);
  const open = (run) => {
    const button = element("button.link", "details");
    button.addEventListener("click", () => {
      list.selectedIndex = runs.indexOf(run);
      show();
      label.scrollIntoView();
    });
    return runs.includes(run) && button;
  };
  return { parts: [label, others && element("p.caption", others)], open, first: runs[0] };
}

function showStudy({ title, runs, pending, searches, ranking, defaults }) {
  document.title = `${title} · warpsim`;
  document.querySelector("h1").textContent = title;
  labelRuns(runs);
  const conditions = [...VIEWS.flatMap((view) => view.conditions(runs)), ...seedKeys(runs)];
  styleRuns(runs, conditions);
  const box = element("div");
  const picker = runPicker(runs, box);
  const answer = runs.length > 1 && answerSection(runs, ranking, picker.open);
  const several = runs.length > 1 && [comparisonSections(runs, pending, defaults, Boolean(answer)), picker.parts];
  document.querySelector("main").replaceChildren(element("div", searchesSection(searches), answer, pendingSection(pending), several, box));
  if (runs.length) showRun(box, picker.first, runs.length > 1);
  showContents();
  // The bar at the top has as many lines as its title and its links need.
  const bar = document.querySelector("header");
  new ResizeObserver(() => document.body.style.setProperty("--bar", `${bar.offsetHeight}px`)).observe(bar);
}

/** Undoes `src/packing.rs`. A run that is not a list was not packed. */
function unpackRuns({ dictionary, runs }) {
  const unpack = (value) => {
    if (!Array.isArray(value)) return value;
    const [entry, parts] = [dictionary[value[0]], value.slice(1).map(unpack)];
    if (value[0] === null) return parts;
    return Array.isArray(entry) ? Object.fromEntries(entry.map((key, place) => [key, parts[place]])) : entry;
  };
  return runs.map(unpack);
}

const study = JSON.parse(document.getElementById("study").textContent);
showStudy({ ...study, runs: unpackRuns(study) });
