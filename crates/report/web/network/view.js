// The view of the network model.

const hasTraffic = (run) => run.result.network.messages.sent > 0;

function networkNotice({ outcome, messages, traffic }, summary) {
  if (outcome === "unfinished") {
    const what = traffic.some((entry) => entry.trace?.finished === false) ? "trace" : "job";
    return notice(
      "bad",
      `A ${what} could not finish.`,
      element("p", OUTCOMES.unfinished),
      element("pre", summary),
    );
  }
  if (outcome === "partial" || outcome === "deadlocked") return null;
  if (!messages.sent) return notice("wary", "This scenario has no traffic, so there is nothing to measure.");
  const title = `The run was lossy: ${plural(messages.failed, "message")} never arrived whole.`;
  return messages.failed > 0 && notice("bad", title, element("p", "The latencies leave them out."));
}

function overviewSection(run) {
  const { result, settings, summary } = run;
  const { routing } = run.network;
  const { network } = result;
  const { messages, packets } = network;
  const { price, watts } = network.inventory ?? {};
  const rpcs = network.traffic.filter((entry) => entry.response_time_ps);
  const tail = (of, latency) => [
    `${of}, p99`,
    time(measured(latency, "p99")),
    `median ${time(measured(latency, "p50"))}`,
  ];
  return section(
    "Overview",
    worstFirst(networkNotice(network, summary), deadlockNotice(run), expectationsNotice(run)),
    warningNotices(run),
    tiles(
      [
        `${settings["topology.kind"]} endpoints`,
        count(network.endpoints),
        `on ${plural(network.routers, "router")}`,
      ],
      ["messages delivered", roughly(messages.delivered), `${count(messages.failed)} failed`],
      [
        "accepted load",
        percent(network.accepted_load),
        `${routing} routing, ${figure(network.mean_hops)} hops`,
      ],
      tail("packet latency", network.packet_latency_ps),
      rpcs.length === 1 && network.traffic.length === 1
        ? tail("response time", rpcs[0].response_time_ps)
        : tail("message latency", network.message_latency_ps),
      ["last delivery", time(network.completion_time_ps), `${plural(packets.dropped, "packet")} dropped`],
      ...(network.link_replays ? [["link replays", roughly(network.link_replays), "of corrupted packets"]] : []),
      ...(price === undefined ? [] : [["price", roughly(price), `and ${count(watts)} W`]]),
    ),
  );
}

const networkView = {
  suits: (run) => run.network !== null,

  sections(run) {
    if (!hasTraffic(run)) return overviewSection(run);
    const { links, endpoints, names } = run.network;
    const hasLinks = links.maps.length > 0;
    return [
      overviewSection(run),
      causesSection(run),
      jobsSection(run),
      latencySection(run),
      sizesSection(run),
      throughputSection(run),
      congestionSection(run),
      probesSection(run),
      section("Link use", hasLinks && [heatMapCard(links.maps, names), spreadCard(run)]),
      section("Hot spots", congestedLinksCard(links, names), slowestEndpointsCard(endpoints, names), linkErrorsCard(run)),
    ];
  },

  conditions: loadKeys,

  verdicts: verdictsSection,

  merits: networkMerits,

  comparison(runs, hasAnswer) {
    const busy = runs.filter(hasTraffic);
    const ranked = busy.filter(succeeded);
    const charts = ranked.length > 0 && [loadCards(busy), overlayCards(ranked)];
    return [jobCards(ranked, true), !hasAnswer && costCard(runs), inventoriesCard(runs), charts, resultsCard(runs)];
  },
};
