// Which of many designs to choose: the best, the Pareto front of price against a figure, and filters for both.

/** So many designs are a search, even if their sweep did not rank them. */
const MANY_DESIGNS = 25;
const BEST_SHOWN = 10;
/** Estimates that differ by less than this share may be in the wrong order. */
const TOO_CLOSE = 0.1;
const ANY = "any";

const isMoreBetter = (name) => /_per_second|flops|accepted_load|_bps|delivered|throughput/.test(name);

/** Nobody would choose any other. No estimate meets an expectation, so that is not held against it. */
const isFitToChoose = (run) =>
  succeeded(run) && !warnsOf("out_of_memory")(run) && (isEstimate(run) || !unmetOf(run).length);

/** Each design that has the figure, the best first. Of two that are equal, the cheaper is the better. */
function rankDesigns(points, name, measure) {
  const sign = isMoreBetter(name) ? -1 : 1;
  const design = (runs) => ({
    run: runs[0],
    label: labelOf(runs[0].name, runs[0].varied.filter(([key]) => !seedKeys(runs).includes(key))),
    value: estimate(runs.map(measure)).mean,
    price: runs[0].result.network.inventory?.price,
  });
  const designs = points.map(design).filter(({ value }) => value !== null);
  return designs.sort((a, b) => sign * (a.value - b.value) || (a.price ?? 0) - (b.price ?? 0));
}

/** Of some ranked designs, those that no other beats in both the figure and the price, the cheapest first. */
function paretoFront(ranked) {
  const front = [];
  for (const design of ranked.filter(({ price }) => price !== undefined)) {
    const last = front.at(-1);
    if (!last || design.price < last.price || (design.price === last.price && design.value === last.value)) front.push(design);
  }
  return front.reverse();
}

const showFigure = (name) => (/_ps\b/.test(name) ? time : /_bytes\b/.test(name) ? bytes : figure);

const about = (run, text) => (isEstimate(run) ? `about ${text}` : text);

function designsTable(designs, keys, name, placeOf, open) {
  const hasPrices = designs.some(({ price }) => price !== undefined);
  const row = (design) => [
    ...(placeOf ? [count(placeOf(design))] : []),
    ...(keys.length ? keys.map((key) => design.run.values[key] ?? "–") : [design.label]),
    about(design.run, showFigure(name)(design.value)),
    ...(hasPrices ? [count(design.price)] : []),
    open(design.run),
  ];
  const names = keys.length ? shortKeys(keys) : ["design"];
  const headings = [...(placeOf ? ["rank"] : []), ...names, figureName(name, designs[0].run), ...(hasPrices ? ["price"] : []), ""];
  return table(headings, designs.map(row), { words: true });
}

function drawDesigns(box, { designs, front, finalists, name, tint, scale }) {
  const hasPrices = designs.every(({ price }) => price !== undefined);
  const { isTime, scaled, ticksuffix } = scaleOf(designs, name, ({ value }) => value, scale);
  const point = (design) => [hasPrices ? design.price : designs.indexOf(design) + 1, scaled(design), design];
  const describe = (x, y, { run, label, value, price }) =>
    `${plain(label)}<br>${about(run, showFigure(name)(value))}${hasPrices ? `, price ${count(price)}` : ""}`;
  const dots = (label, shade, some, marker) => {
    const symbol = some.map(({ run }) => (isEstimate(run) ? "circle-open" : "circle"));
    return line(label, shade, some.map(point), describe, { mode: "markers", hoverinfo: "text", marker: { symbol, size: 8, ...marker } });
  };
  const groups = groupBy(designs, ({ run }) => run.values[tint.key]);
  const shadeOf = ({ run }) => colour(Math.max(0, tint.values.indexOf(run.values[tint.key])));
  groups.sort(([a], [b]) => tint.values.indexOf(a.run.values[tint.key]) - tint.values.indexOf(b.run.values[tint.key]));
  const traces = groups.map((group) => dots(group[0].run.values[tint.key] ?? "designs", shadeOf(group[0]), group));
  if (hasPrices && front.length > 1) {
    const look = { mode: "lines", hoverinfo: "skip", line: { shape: "hv", width: 1.5 } };
    traces.unshift(line("Pareto front", "#1b2430", front.map(point), describe, look));
  }
  if (hasPrices && finalists.length) {
    const [label, symbol] = isEstimate(finalists[0].run) ? ["finalists", "diamond-open"] : ["finalists, as packets", "diamond"];
    traces.push(dots(label, "#1b2430", finalists, { symbol, size: 13 }));
  }
  const title = plain(figureName(name, designs[0].run) + (designs.every(({ run }) => isEstimate(run)) ? " (estimate)" : ""));
  const yaxis = isTime && scale === "log" ? logTimeAxis(title, traces) : axis(title, { type: scale, ticksuffix });
  const isLog = scale === "log" && designs.every(({ price }) => price > 0);
  const xaxis = axis(hasPrices ? "price" : "design", isLog ? { type: "log", dtick: "D2", tickformat: "~s" } : { tickformat: ",~f" });
  draw(box, traces, { height: 420, xaxis, yaxis });
}

function finalistsCard({ figure: name, refinement }, runs, keys, open) {
  const show = showFigure(name);
  const row = (finalist) => {
    const run = runs.find((one) => one.is_finalist && keys.every((key) => one.values[key] === finalist.values[key]));
    return [
      finalist.rank ? count(finalist.rank) : "–",
      ...keys.map((key) => finalist.values[key]),
      finalist.status,
      finalist.estimate === null ? "–" : `about ${show(finalist.estimate)}`,
      show(finalist.packets),
      finalist.error === null ? "–" : `${finalist.error > 0 ? "+" : ""}${(100 * finalist.error).toFixed(1)}%`,
      run && open(run),
    ];
  };
  const overrides = refinement.overrides.length > 0 && ` Both figures are with ${refinement.overrides.join(" and ")}.`;
  const caption = [`Their ${figureName(name, runs[0])}, in the order of the first estimates.`, overrides];
  const headings = ["rank as packets", ...shortKeys(keys), "status", "estimate", "packets", "error", ""];
  return card({ title: "The finalists", caption, wide: true }, table(headings, refinement.finalists.map(row), { words: true }));
}

/** Where the finalists are drawn: at their packets' figure, unless that is of another scenario. */
function finalistMarks(designs, ranking, runs, name, keys) {
  const isOf = (values) => (run) => keys.every((key) => run.values[key] === values[key]);
  return (ranking?.refinement?.finalists ?? []).flatMap(({ values, packets }) => {
    const design = designs.find(({ run }) => isOf(values)(run));
    const run = runs.filter((one) => one.is_finalist).find(isOf(values));
    const isComparable = run && packets !== null && name === ranking.figure && !ranking.refinement.overrides.length;
    return !design ? [] : [isComparable ? { ...design, run, value: packets } : design];
  });
}

function answerTiles(designs, all, front, name, isRanked) {
  const [best] = designs;
  const near = designs.filter(({ value }) => Math.abs(value - best.value) <= TOO_CLOSE * Math.abs(best.value));
  const bargain = front.find((design) => near.includes(design));
  const shown = (design) => about(design.run, showFigure(name)(design.value));
  return tiles(
    ...(isRanked ? [[`best ${figureName(name, best.run)}`, shown(best), best.label]] : []),
    ...(isRanked && bargain ? [["cheapest within 10% of it", roughly(bargain.price), `${shown(bargain)}: ${bargain.label}`]] : []),
    ["designs", count(designs.length), designs.length < all ? `of ${count(all)} pass the filters` : "can be compared"],
    ...(front.length ? [["on the Pareto front", count(front.length), `from ${roughly(front[0].price)} to ${roughly(front.at(-1).price)}`]] : []),
  );
}

/** It leads the page of a search. `open` makes a button that shows a run in full. */
function answerSection(runs, ranking, open) {
  const screened = runs.filter((run) => !run.is_finalist && !run.is_trial && run.result?.network);
  const points = pointsOf(screened).filter((samples) => samples.every(isFitToChoose));
  // Runs at several loads are curves, and the lightest load is no answer.
  const areMany = points.length >= MANY_DESIGNS && !loadKeys(screened).length;
  const isSearch = ranking || areMany || (points.length > 1 && screened.some(isEstimate));
  if (!isSearch || !points.length) return null;
  const fit = points.flat();
  const { names, merit, measure } = figuresOf(fit, [ranking?.figure, ...networkMerits(fit)]);
  const keys = [...new Set(fit.flatMap((run) => Object.keys(run.values)))].filter((key) => !seedKeys(fit).includes(key));
  const valuesOf = (key) => [...new Set(fit.map((run) => run.values[key]))].filter((value) => value !== undefined);
  const tints = keys.filter((key) => valuesOf(key).length > 1 && valuesOf(key).length <= PALETTE.length);
  const isRanked = !fit.some((run) => run.result.network.ranks_designs === false);
  const picked = { name: merit, tint: tints[0], only: new Map(), mostPrice: Infinity };
  const [summary, box, lists] = [element("div"), chartBox(), element("div")];

  const update = () => {
    const { name, only, mostPrice, scale } = picked;
    const all = rankDesigns(points, name, measure(name));
    const passes = ({ run, price }) => !(price > mostPrice) && [...only].every(([key, value]) => value === ANY || run.values[key] === value);
    const designs = all.filter(passes);
    box.hidden = !designs.length;
    if (!designs.length) {
      summary.replaceChildren(notice("wary", "No design passes these filters."));
      return lists.replaceChildren();
    }
    const front = isRanked ? paretoFront(designs) : [];
    const inOrder = isRanked ? designs : designs.toSorted((a, b) => fit.indexOf(a.run) - fit.indexOf(b.run));
    const placeOf = isRanked && ((design) => all.indexOf(design) + 1);
    const list = (title, some, caption) => some.length > 0 && card({ title, caption }, designsTable(some, keys, name, placeOf, open));
    summary.replaceChildren(answerTiles(designs, all.length, front, name, isRanked));
    lists.replaceChildren(
      element(
        "div.stack",
        isRanked ? list("The best designs", designs.slice(0, BEST_SHOWN)) : list("The designs", inOrder),
        list("The Pareto front", front, "No other design is as good as one of these, and cheaper."),
      ),
    );
    const finalists = finalistMarks(designs, ranking, runs, name, keys);
    drawDesigns(box, { designs: inOrder, front, finalists, name, scale, tint: { key: picked.tint, values: valuesOf(picked.tint) } });
  };
  const pick = (what) => (value) => update((picked[what] = value));
  const filter = (key, place) => menu(shortKeys(keys)[place], [ANY, ...valuesOf(key)], ANY, (value) => update(picked.only.set(key, value)));
  const budget = Object.assign(element("input"), { type: "number", min: 0, step: "any", placeholder: ANY, autocomplete: "off" });
  budget.addEventListener("input", () => pick("mostPrice")(budget.value === "" ? Infinity : Number(budget.value)));
  const hasPrices = fit.some((run) => run.result.network.inventory?.price !== undefined);
  const filters = element("div.filters", keys.map(filter), hasPrices && element("label.menu", "price at most", budget));
  const values = fit.map(measure(merit)).filter((value) => value > 0);
  const controls = [
    figureMenu(names, merit, fit[0], pick("name")),
    tints.length > 1 && menu("colour", tints, picked.tint, pick("tint")),
    choice(greatest(values) > 4 * least(values) ? SCALES.toReversed() : SCALES, pick("scale")),
  ];
  const findings = ranking?.findings ?? (isRanked ? [] : ["No winner is named: these estimates can't rank designs."]);
  const caption = screened.some(isEstimate) && "Hollow marks are flow estimates, and filled ones are results.";
  return section(
    "The answer",
    findings.length > 0 && notice(isRanked ? "plain" : "wary", findings[0], findings.slice(1).map((text) => element("p", text))),
    summary,
    card({ title: hasPrices ? "What each design costs" : "The designs in order", caption, controls, wide: true }, filters, box),
    ranking?.refinement?.finalists.length > 0 && finalistsCard(ranking, runs, keys, open),
    lists,
  );
}
