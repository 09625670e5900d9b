// What `warpsim saturate` has found: its answer, and every load or rate that it tried.

/** A service is tried at rates, and other traffic at loads. */
const quantityOf = (found) => ("rate" in found ? "rate" : "load");

const answerOf = ({ rate, load, low, high }) =>
  rate === undefined
    ? `It saturates at a load of about ${load}, between ${low} and ${high}.`
    : `It can serve about ${count(rate)} requests a second.`;

function answerNotice({ name, found }) {
  const [key, { low, notes = [], within_expectations: within }] = [quantityOf(found), found];
  const target =
    within &&
    (within.low > 0
      ? `It meets its expectations up to a ${key} of ${within.low}${within.high ? `, and not at ${within.high}` : ""}.`
      : `It meets its expectations at no ${key} that was tried.`);
  const remarks = [target, within?.unmet, notes].flat().filter(Boolean).map((text) => element("p", withCode(text)));
  const severity = within?.low === 0 ? "bad" : notes.length || low === 0 ? "wary" : "good";
  return notice(severity, [name && `${name}: `, answerOf(found)], remarks);
}

function trialsCard({ name, found }) {
  const key = quantityOf(found);
  const [heading, latency] =
    key === "rate" ? ["first token", "time_to_first_token_ps"] : ["message", "message_latency_ps"];
  const row = (trial) => [
    String(trial[key]),
    trial.saturated ? element("span.flag", "saturated") : "carried",
    percent(trial.carried_share),
    ...["mean", "p99"].map((statistic) => time(trial[latency]?.[statistic])),
  ];
  const headings = [key, "verdict", "share carried", `${heading}: mean`, "p99"];
  return card({ title: name ? `What was tried: ${name}` : "What was tried", wide: true }, table(headings, found.curve.map(row)));
}

const searchesSection = (searches) => section("Saturation", searches.map(answerNotice), searches.map(trialsCard));
