// The packets that links corrupted, and the links that the scenario gives errors.

const ERROR_KEY = /^(links\.(?:slow\.\d+\.)?)(bit_error_rate|loss)$/;
/** The keys by which an entry of `links.slow` picks its links. */
const LINK_PICKERS = ["routers", "router", "endpoint", "cable"];

function linkErrorsCard({ settings, result: { network } }) {
  const rows = Object.entries(settings).flatMap(([key, value]) => {
    const [, entry, what] = key.match(ERROR_KEY) ?? [];
    if (!entry || !Number(value)) return [];
    const picks = LINK_PICKERS.filter((pick) => entry + pick in settings).map((pick) => `${pick} ${settings[entry + pick]}`);
    return [[picks.join(", ") || "all links", `${what.replaceAll("_", " ")} ${Number(value).toExponential()}`]];
  });
  if (!rows.length && !network.link_replays) return null;
  const caption =
    network.link_replays === undefined
      ? `Corrupted packets are dropped, and are among the ${plural(network.packets.dropped, "packet")} dropped in all.`
      : `Links replayed ${plural(network.link_replays, "corrupted packet")} in all.`;
  const body = rows.length > 0 && table(["links", "errors in the scenario"], rows, { words: true });
  return card({ title: "Link errors", caption, wide: true }, body);
}
