// The causes of delay, the most congested links and the slowest endpoints, by name.

/** A table that can be ranked in several ways, each a [label, rows]. Empty rankings are not offered. */
function rankingCard(heading, rankings, headings, describe) {
  const offered = rankings.filter(([, rows]) => rows.length > 0);
  if (!offered.length) return null;
  const box = element("div");
  const controls = choice(offered, (rows) => box.replaceChildren(table(headings, rows.map(describe))));
  return card({ ...heading, controls }, box);
}

const OUTAGES_SHOWN = 4;

/** A dead link's outages, or any other's worst episode. */
function describeWhen({ reason, from_ps, to_ps, outages = [] }) {
  const [from, to] = [from_ps, to_ps].map(time);
  if (!outages.length) return reason === "down" ? `first loss at ${from}, last at ${to}` : `${from} to ${to}`;
  const span = ({ down_ps, up_ps }) => (up_ps === null ? `from ${time(down_ps)} on` : `${time(down_ps)} to ${time(up_ps)}`);
  const more = outages.length > OUTAGES_SHOWN && `and ${count(outages.length - OUTAGES_SHOWN)} more`;
  return [outages.slice(0, OUTAGES_SHOWN).map((outage) => element("div.unbroken", span(outage))), more];
}

function causesSection({ explanation }) {
  if (!explanation?.causes?.length) return null;
  const describe = (cause) => [
    cause.link,
    cause.meanwhile ? `${cause.reason}, while ${cause.meanwhile}` : cause.reason,
    describeWhen(cause),
    cause.shares.map(({ name, share }) => `${name} (${percent(share)})`).join(", "),
    count(cause.messages),
    time(cause.delay_ps),
  ];
  const headings = ["link", "reason", "when", "traffic", "messages delayed", "delay in all"];
  const heading = {
    title: `Links at the root of the delay${explanation.since_ps ? ` from ${time(explanation.since_ps)} on` : ""}`,
    caption: "Found by warpsim explain. A wait under back-pressure counts against the link that it spread from.",
    wide: true,
  };
  return section("Causes", card(heading, table(headings, explanation.causes.map(describe), { words: true })));
}

function congestedLinksCard({ by_queue, by_stalls, by_utilisation }, names) {
  const farEnd = ({ kind, to }) => called(names, kind === "endpoint" ? "endpoint" : "router", to);
  const describe = (link) => [
    [
      `${called(names, "router", link.router)} → ${farEnd(link)}`,
      link.failed && element("span.flag", "failed"),
    ],
    link.kind,
    bytes(link.peak_queue_bytes),
    count(link.stalls),
    percent(link.utilisation),
  ];
  return rankingCard(
    {
      title: "Most congested links",
      caption: "A stall is a packet that found no credit for the next buffer, or on Ethernet a pause.",
    },
    [
      ["Peak queue", by_queue],
      ["Stalls", by_stalls],
      ["Utilisation", by_utilisation],
    ],
    ["link", "kind", "peak queue", "stalls", "utilisation"],
    describe,
  );
}

function slowestEndpointsCard({ by_mean, by_max }, names) {
  const describe = (one) => [
    called(names, "endpoint", one.endpoint),
    names.router[one.router] ?? `${one.router}`,
    count(one.received),
    time(one.mean_ps),
    time(one.max_ps),
  ];
  return rankingCard(
    { title: "Slowest endpoints", caption: "By the latency of all the messages that each received." },
    [
      ["Mean", by_mean],
      ["Worst", by_max],
    ],
    ["endpoint", "router", "messages", "mean latency", "worst latency"],
    describe,
  );
}
