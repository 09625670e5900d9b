// How a run ended, what its model warns of, and what it was given and left.

const OUTCOMES = {
  deadlocked: "The network deadlocked, so only the messages that arrived before that were measured.",
  unfinished: "A trace or a job can never end, so only the part that did run was measured.",
  lossy: "Some messages never arrived, and the latencies leave them out.",
};

/** The part of a result in which the model gives its `outcome` and `warnings`, if it does. */
const assessmentOf = (run) => Object.values(run.result ?? {}).find((part) => part?.outcome) ?? {};

const warningsOf = (run) => assessmentOf(run).warnings ?? [];

const isPartial = (run) => run.result?.until_ps !== undefined;

const isEstimate = (run) => run.result?.fidelity === "flow";

/** A `word` and a `reason` for a run whose figures can't be compared with others'; or else null. */
function failureOf(run) {
  if (run.diagnostic)
    return { word: "impossible state", reason: `${run.diagnostic.lp}: ${run.diagnostic.reason}` };
  if (!run.result && run.crash) return { word: "crashed", reason: run.crash };
  if (!run.result) return { word: "not finished", reason: "It has no result yet." };
  if (isPartial(run))
    return { word: "partial", reason: `It is not finished, and has got to ${time(run.result.until_ps)}.` };
  const { outcome = "completed" } = assessmentOf(run);
  return outcome === "completed" ? null : { word: outcome, reason: OUTCOMES[outcome] ?? "" };
}

const succeeded = (run) => !failureOf(run);

function failuresNotice(runs) {
  const failed = runs.filter((run) => !succeeded(run));
  const row = (run) => [run.label, outcomeFlag(run), failureOf(run).reason];
  const title = `Left out of the charts, because they did not complete: ${failed.length} of the ${runs.length} runs.`;
  return failed.length > 0 && notice("bad", title, table(null, failed.map(row), { words: true }));
}

/** A text in which what stands between backticks is set as code. */
const withCode = (text) => text.split("`").map((part, place) => (place % 2 ? element("code", part) : part));

function warningNotices(run) {
  return warningsOf(run).map(({ code, text }) =>
    notice("wary", `Warning: ${code}`, element("p", withCode(text))),
  );
}

/** For each kind of warning: how many runs have it, and what the first of them says. */
function warningsNotice(runs) {
  // The text of a doubtful value begins with its key, and each key is a kind of its own.
  const kindOf = ({ code, text }) => (code === "doubtful_value" ? text.split(":")[0] : code);
  const codes = [...new Map(runs.flatMap(warningsOf).map((warning) => [kindOf(warning), warning.code]))];
  const row = ([kind, code]) => {
    const textOf = (run) => warningsOf(run).find((warning) => kindOf(warning) === kind)?.text;
    const warned = runs.filter(textOf);
    return [
      code,
      element("span.unbroken", plural(warned.length, "run")),
      [`${warned[0].label}: `, withCode(textOf(warned[0]))],
    ];
  };
  return codes.length > 0 && notice("wary", "Warnings", table(null, codes.map(row), { words: true }));
}

/** A run's warnings for a table, each with its text under the pointer. */
function warningFlags(run) {
  return warningsOf(run).map(({ code, text }) =>
    Object.assign(element("span.flag.wary", code), { title: text }),
  );
}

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
  const obstacle = run.obstacle ? ` That can't be drawn, because ${run.obstacle}.` : "";
  const advice = "If it is not still going, run it again with the same --out to finish it.";
  const title = isPartial(run)
    ? `This run is not finished. These are partial results, for the events before ${time(run.result.until_ps)}.`
    : "This run is not finished, so it has no result yet.";
  const caution = isPartial(run) ? " Whatever is still under way is left out, so the slowest are missing." : "";
  return notice("wary", title, element("p", `${progress}${obstacle}${caution} ${advice}`));
}

/** A word for a table of runs, if a run has failed. */
function outcomeFlag(run) {
  return !succeeded(run) && element("span.flag", failureOf(run).word);
}

function recordSection(run) {
  const files = run.tables.map((file) => [file.name, count(file.rows), file.columns.join(", ")]);
  const caption = isPartial(run)
    ? "The rows so far. They will be Parquet files in tables/ once the run has ended."
    : "Parquet files in tables/, which pandas and DuckDB open as they are.";
  return section(
    "Scenario and files",
    card(
      { title: `Settings of the ${run.model} model`, caption: `Its version: ${run.model_version}.`, wide: !files.length },
      table(null, Object.entries(run.settings), { words: true }),
    ),
    files.length > 0 &&
      card(
        { title: "Tables", caption },
        table(["table", "rows", "columns"], files, { words: true }),
      ),
  );
}
