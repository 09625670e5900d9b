// How the simulation itself went: run.json.

const PHASES = [
  ["useful_events", "useful events", "#1d9a6c"],
  ["rolled_back_events", "rolled back", ALARM],
  ["state_saving", "saving state", "#b5589b"],
  ["messaging", "messaging", "#1f63b5"],
  ["gvt", "GVT", "#7454c4"],
  ["checkpoints", "checkpoints", "#e07b1a"],
  ["start", "start", "#17a2b8"],
  ["idle", "idle", "#b6bec9"],
];

const workersTime = (account) => sum(Object.values(account.worker_time_s ?? {}));
const rolledBack = (account) => account.events_rolled_back / Math.max(account.events_processed, 1);

/** A sequential run keeps no such account. */
function spendingCard(account) {
  const title = "Where the workers' time went";
  const total = workersTime(account);
  const spent = PHASES.map(([key]) => account.worker_time_s[key] ?? 0);
  const bars = {
    type: "bar",
    orientation: "h",
    y: PHASES.map(([, name]) => `${name} `),
    x: spent.map((part) => part / total),
    text: spent.map((part) => `${((100 * part) / total).toFixed(1)}% · ${seconds(part)}`),
    textposition: "auto",
    hoverinfo: "skip",
    marker: { color: PHASES.map(([, , shade]) => shade) },
  };
  const layout = { height: 270, xaxis: shareAxis(""), yaxis: axis("", { autorange: "reversed" }) };
  return card(
    { title, caption: `Wall time, added up over ${plural(account.workers_at_once || account.workers, "worker")}.` },
    chart([bars], layout),
  );
}

function executionSection({ account, result }) {
  if (!account) return null;
  const facts = [
    ["events processed", count(account.events_processed)],
    ["events rolled back", count(account.events_rolled_back)],
    ["anti-messages", count(account.anti_messages)],
    ["suspensions", count(account.suspensions)],
    ["GVT rounds", count(account.gvt_rounds)],
    ["rounds held up by the memory limit", count(account.memory_stalls)],
    ["moves of work between hosts", count(account.moves)],
    ["largest worker's memory", bytes(account.peak_worker_rss_bytes)],
    ["sent between hosts", bytes(account.network_bytes)],
    ["digest", result?.digest ?? "–"],
  ];
  return section(
    "How the run went",
    tiles(
      ["wall time", seconds(account.wall_s), `${seconds(account.cpu_s)} of CPU`],
      ["workers", count(account.workers), `on ${plural(account.hosts, "host")}`],
      ["events a second", roughly(account.events_processed / account.wall_s), "processed, of wall time"],
      ["rolled back", percent(rolledBack(account)), "of the events processed"],
      ["recoveries", count(account.recoveries), plural(account.checkpoints, "checkpoint")],
    ),
    workersTime(account) > 0 && spendingCard(account),
    card({ title: "Counters", wide: !workersTime(account) }, table(null, facts)),
  );
}

/** The same, a line for each of several runs. */
function executionsCard(runs) {
  const row = ({ account }) => [
    count(account?.workers),
    count(account?.hosts),
    seconds(account?.wall_s),
    roughly(account?.events_processed),
    percent(account && rolledBack(account)),
    count(account?.recoveries),
  ];
  const headings = ["run", "workers", "hosts", "wall time", "events", "rolled back", "recoveries"];
  const rows = runs.map((run) => [[badge(run), outcomeFlag(run)], ...row(run)]);
  return card({ title: "How the runs went", wide: true }, table(headings, rows));
}
