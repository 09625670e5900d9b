// How a run ended, if not with a result, and what it was given and left.

function outcomeNotice(run) {
  if (run.diagnostic) {
    const { lp, time_ps, event, sender, reason, state } = run.diagnostic;
    const facts = [
      ["where", `${lp}, at ${count(time_ps)} ps`],
      ["event", `${event}, from ${sender}`],
      ["why", reason],
      ["state", state],
    ];
    const title = "The design reached an impossible state, and not through speculation. There is no result.";
    return notice(
      "bad",
      title,
      element(
        "pre",
        facts.map(([name, fact]) => `${name.padEnd(7)}${fact}\n`),
      ),
    );
  }
  const progress =
    run.last_commit_ps === null
      ? "No checkpoint of it is in its folder."
      : `Its last checkpoint is at ${time(run.last_commit_ps)} of simulated time.`;
  const advice = "If it is not still going, run it again with the same --out to finish it.";
  return notice(
    "wary",
    "This run is not finished, so it has no result yet.",
    element("p", `${progress} ${advice}`),
  );
}

/** A word for a table of runs, if a run has no result. */
function outcomeFlag(run) {
  return !run.result && element("span.flag", run.diagnostic ? "impossible state" : "unfinished");
}

function recordSection(run) {
  const files = run.tables.map((file) => [file.name, count(file.rows), file.columns.join(", ")]);
  return section(
    "Scenario and files",
    card(
      { title: `Settings of the ${run.model} model`, wide: !files.length },
      table(null, Object.entries(run.settings), { words: true }),
    ),
    files.length > 0 &&
      card(
        { title: "Tables", caption: "Parquet files in tables/, which pandas and DuckDB open as they are." },
        table(["table", "rows", "columns"], files, { words: true }),
      ),
  );
}
