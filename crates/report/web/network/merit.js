// The one figure by which some networks are compared, and what each costs for it.

const COSTS = [
  ["Price", "price"],
  ["Power", "watts"],
];
/** A job's or a service's own measure, in order of preference. */
const OWN_MEASURES = ["iteration_time_ps", "time_to_first_token_ps.p99", "response_time_ps.p99", "trace.end_time_ps"];

/** Names as in `results.csv`, the best first: figures that are given a bound, and then what the traffic is judged by. */
function networkMerits([run]) {
  const isMerit = ({ figure, equals }) => equals === undefined && !figure.includes("inventory.");
  const bounded = expectationsOf(run).filter(isMerit).map(({ figure }) => positioned(figure.replace(/^network\./, ""), run));
  const { traffic } = run.result.network;
  const own = OWN_MEASURES.flatMap((name) => traffic.map((_, entry) => `traffic.${entry}.${name}`));
  return [...bounded, ...own, "message_latency_ps.p99", "completion_time_ps"].map((name) => `network.${name}`);
}

function costCard(runs) {
  const costed = runs.filter((run) => succeeded(run) && run.result.network.inventory?.price !== undefined);
  const costOf = (run, cost) => run.result.network.inventory[cost];
  const costs = COSTS.filter(([, cost]) => costed.some((run) => costOf(run, cost) > 0));
  if (costed.length < 2 || !costs.length) return null;
  const { names, merit, measure } = figuresOf(costed, networkMerits(costed));
  const [box, picked] = [chartBox(), { name: merit }];
  const pick = (what) => (value) => {
    const { name, cost } = Object.assign(picked, { [what]: value });
    const { scaled, format, ticksuffix } = scaleOf(costed, name, measure(name), "linear");
    const points = pointsOf(runs).filter((samples) => samples.some((run) => costed.includes(run)));
    const dots = points.map((samples, place) => {
      const first = samples.find(succeeded);
      const label = labelOf(first.name, first.varied.filter(([key]) => !seedKeys(costed).includes(key)));
      const look = lineStyle(place, points.length);
      return meansLine(label, look, [[costOf(first, cost), samples]], scaled, format, { mode: "markers" });
    });
    // Left to itself, an axis of equal costs would span only a unit or two.
    const amounts = costed.map((run) => costOf(run, cost));
    const margin = 0.05 * greatest(amounts);
    const scale = { range: [least(amounts) - margin, greatest(amounts) + margin], tickformat: ",~f" };
    const xaxis = axis(cost === "price" ? "price" : "power", { ...scale, ticksuffix: cost === "watts" ? " W" : "" });
    draw(box, dots, { xaxis, yaxis: axis(plain(figureName(name, costed[0])), { ticksuffix }) });
  };
  const controls = [figureMenu(names, merit, costed[0], pick("name")), choice(costs, pick("cost"))];
  return card({ title: "What it costs", caption: doubtsNote(runs), controls, wide: true }, box);
}
