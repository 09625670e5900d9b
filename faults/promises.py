"""The checks of docs/promises.md. Each reads a record and yields a sentence for every breach."""

import re
from collections import defaultdict
from typing import Any
from itertools import filterfalse, takewhile

from .processes import LAUNCHER
from .record import VERDICTS, Record

COPIES = 3
TABLE_BUDGET = 8 << 20  # The bytes of tables that go to hosts other than the first three.
SHARD = re.compile(r"(?P<disk>hosts/\d+|store)/.*checkpoints/(?P<time>\d+)-(?P<epoch>\d+).*-(?P<first>\d+)-(?P<end>\d+)$")
COMMIT_RECORD = re.compile(r"(?P<disk>hosts/\d+|store)/.*commits/(?P<time>\d+)-(?P<epoch>\d+)$")
DROPPED = "going on without spare"
READING_LAG_S = 1  # Streams are read in turn, so a notice may be recorded before or after a line that it preceded.
TOO_LATE = r"only \d+ of the \d+ hosts could be reached"
WAIT_FOR_A_MAJORITY_S = 120
PREEMPTION_LIMIT_S = 59  # The documented minute, less what the harness may be late in reading a line.
NOTICE_LIMIT_S = 15  # The documented 5 s, a second until the next probe, and room for a loaded machine.
COMMITS_AFTER_A_WARNING = 3  # One that was being announced, one that was being written, and the one asked for.
FRESH_COMMITS = 3  # Two may have been on their way before the last fault was mended.
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def breaches(record, reference):
    """Pairs of a check's name and what it found."""
    return [(check.__name__, found) for check in CHECKS for found in dict.fromkeys(check(record, reference))]


def with_announced(record):
    """Each entry, with the latest commit that its process must know of.

    That is any that it printed itself, any that was printed before it was started, and among hosts
    that were started by hand, any that another is sure to have printed first.
    """
    latest, known = 0, defaultdict(int)
    for entry in record.entries:
        stream = entry.get("stream")
        if entry["kind"] == "launched":
            known[stream] = latest
        yield entry, max(known[stream], entry.get("after_ps", 0))
        if entry["kind"] == "commit":
            latest = max(latest, entry["time_ps"])
            known[stream] = max(known[stream], entry["time_ps"])


@check
def commits_equal_the_sequential_prefix(record, reference):
    for commit in record.of("commit"):
        right = reference.prefix(commit["time_ps"])
        # A commit past the end of the run holds the whole run; one past a real bug has no equal.
        if right["type"] not in ("commit", "done") or any(commit[key] != right[key] for key in ("events", "digest")):
            yield f"{commit['events']} events and {commit['digest']} at {commit['time_ps']} ps; sequential: {right}"


@check
def commits_never_go_back(record, _):
    for entry, announced in with_announced(record):
        if entry["kind"] == "commit" and entry["time_ps"] < announced:
            yield f"{entry['stream']} announced {entry['time_ps']} ps after {announced} ps"


@check
def a_quorum_announces_commits(record, _):
    """A run held back advances only as far as each commit needs, so on no machine is it too quick to have any.

    It may creep to its end, though, while a fault lasts. Then it must have announced some on the way.
    """
    if not record.of("commits-owed"):
        return
    if record.of("hang") and len(fresh := fresh_commits(record)) < FRESH_COMMITS:
        yield f"only {len(fresh)} commits were announced after the last fault was mended"
    elif len({commit["time_ps"] for commit in record.of("commit")}) < FRESH_COMMITS:
        yield f"a run held back ended with fewer than {FRESH_COMMITS} commits"


def fresh_commits(record):
    """The times that were first announced after commits became owed."""
    old = takewhile(lambda entry: entry["kind"] != "commits-owed", record.entries)
    return {new["time_ps"] for new in record.of("commit")} - {line["time_ps"] for line in Record(old).of("commit")}


@check
def until_stops_at_its_commit(record, reference):
    """It leaves no verdict, and no table but those of a sequential run to that time. `warpsim run` leaves them all."""
    for end in filter(stopped_at_until, record.of("exited")):
        commits = [commit["time_ps"] for commit in record.of("commit") if commit["stream"] == end["stream"]]
        files, right = end["files"], reference.partial_tables(end["until_ps"])
        names = files.keys() | right.keys() if end.get("gets_all_rows") else files.keys()
        wrong = sorted(name for name in names if files.get(name) != right.get(name))
        if commits[-1:] != [end["until_ps"]] or wrong:
            yield f"{end['stream']} stopped at {commits[-1:]}, not {end['until_ps']} ps, or differs in {wrong}"


@check
def a_partial_result_is_the_sequential_one_and_gives_way_to_the_verdict(record, reference):
    for end in record.of("exited"):
        if stopped_at_until(end) and end["partial"] != reference.partial(end["until_ps"]):
            yield f"{end['stream']} stopped at {end['until_ps']} ps with the partial result {end['partial']}"
        elif end["status"] in VERDICTS and end["partial"] and end["files"].keys() & VERDICTS.values():
            yield f"{end['stream']} left a partial result beside its verdict"


def stopped_at_until(end):
    """Every plan's `--until` is earlier than its run's end."""
    return end["status"] == 0 and end["until_ps"]


@check
def commits_are_synced_before_they_are_announced(record, reference):
    if not record.of("watching-disks"):
        return
    needed, shards = {}, defaultdict(list)
    for entry in record.entries:
        if entry["kind"] == "launched":
            needed[entry["stream"]] = entry["copies"]
        elif entry["kind"] == "synced" and (shard := SHARD.search(entry["path"])):
            # The hosts of one machine share its disk.
            disk = entry["path"].split("/")[0] if entry["path"].startswith("machine") else shard["disk"]
            shards[int(shard["time"])].append((disk, range(int(shard["first"]), int(shard["end"]))))
        elif entry["kind"] == "commit":
            lps = range(record.of("watching-disks")[0]["lps"])
            copies = min(len({disk for disk, held in shards[entry["time_ps"]] if lp in held}) for lp in lps)
            if copies < needed[entry["stream"]]:
                yield f"{entry['time_ps']} ps was announced with {copies} of {needed[entry['stream']]} copies synced"


@check
def no_rack_holds_all_copies(record, _):
    launches, disks = {}, defaultdict(set)
    for entry in record.entries:
        if entry["kind"] == "launched":
            launches[entry["stream"]] = entry
        elif entry["kind"] == "synced" and (shard := SHARD.search(entry["path"])) and shard["disk"] != "store":
            disks[int(shard["time"]), shard["first"], shard["end"]].add(int(shard["disk"].removeprefix("hosts/")))
        elif entry["kind"] == "commit" and (racks := launches.get(entry["stream"], {}).get("racks")):
            for (time, first, end), holders in disks.items():
                # A file with fewer copies is of an epoch that was cut short; the check above covers those.
                if time == entry["time_ps"] and len(holders) >= COPIES and len({racks[host] for host in holders}) < 2:
                    yield f"LPs {first} to {end} of {time} ps are only on hosts {sorted(holders)}, in one rack"


@check
def a_commits_record_is_synced_before_it_is_announced(record, _):
    """By every host of its epoch; to the store, or by three hosts at least; and by most, without a store or an etcd.

    A host that has no workers and keeps no copies is excused if the run has said that its epoch goes on without it.
    """
    if not record.of("watching-disks"):
        return
    launches, members, epochs, holders, keepers = {}, {}, {}, defaultdict(set), defaultdict(set)
    listed, is_restored = None, False
    stops = {end["until_ps"] for end in record.of("exited")}
    for entry in record.entries:
        if entry["kind"] == "launched":
            launches[entry["stream"]] = entry
            listed = None if is_restored else listed
        elif entry["kind"] == "started":
            members[entry["stream"]] = entry
            if is_restored and len(entry["hosts"]) == launches[entry["stream"]]["hosts"]:
                listed = None
        elif entry["kind"] == "lines-removed":
            listed, is_restored = entry["hosts"], False
        elif entry["kind"] == "lines-restored":
            is_restored = True
        elif entry["kind"] == "synced" and (file := SHARD.search(entry["path"])):
            keepers[int(file["time"]), file["epoch"]].add(file["disk"])
        elif entry["kind"] == "synced" and (file := COMMIT_RECORD.search(entry["path"])):
            holders[int(file["time"])].add(file["disk"])
            epochs[int(file["time"])] = file["epoch"]
        elif entry["kind"] == "commit":
            launch, disks = launches[entry["stream"]], holders[entry["time_ps"]]
            needed = max(launch["copies"], (listed or launch["hosts"]) // 2 + 1 if launch["needs_majority"] else 0)
            # A host prints the commit at `--until` even if it had no part in that epoch.
            owing = {f"hosts/{host}" for host in owing_records(record, members.get(entry["stream"]), entry["at"])}
            owing |= keepers[entry["time_ps"], epochs.get(entry["time_ps"])]
            lacking = entry["time_ps"] not in stops and owing - disks
            if lacking or len(disks - {"store"}) < needed or (launch["store"] and "store" not in disks):
                yield f"{entry['time_ps']} ps was announced by {launch['hosts']} hosts with records on {sorted(disks)}"


def owing_records(record: Record, started: dict[str, Any] | None, now: float) -> set[int]:
    """The hosts of the epoch that a `started` line names, but for the spares that it has dropped."""
    if not started:
        return set()
    began = min(line["at"] for line in record.of("started") if line["workers"] == started["workers"])
    said = [line["text"] for line in record.of("said") if began - READING_LAG_S <= line["at"] <= now + READING_LAG_S]
    dropped = {int(host) for text in said if DROPPED in text for host in re.findall(r"host (\d+)", text)}
    return {host["host"] for host in started["hosts"]} - dropped | {worker["host"] for worker in started["workers"]}


@check
def work_resumes_from_the_last_commit(record, _):
    """A process that starts when nothing else is running must say that it resumed, before it commits more."""
    owed = {}
    for entry, announced in with_announced(record):
        kind, stream = entry["kind"], entry.get("stream")
        if kind == "launched":
            owed[stream] = announced if entry["cold"] else 0
        elif kind in ("resumed", "recomputing"):
            owed[stream] = 0
        if kind == "resumed" and entry["time_ps"] < announced:
            yield f"{stream} resumed from {entry['time_ps']} ps after {announced} ps was announced"
        elif kind == "commit" and entry["time_ps"] > owed.get(stream, 0) > 0:
            yield f"{stream} went on without resuming from {owed[stream]} ps"


@check
def only_lost_checkpoints_are_recomputed(record, _):
    """Faults must have hidden as many disks as there are copies."""
    hidden, copies = set(), COPIES
    for entry in record.entries:
        hidden.update(entry.get("hides", []))
        copies = min(copies, entry.get("copies", COPIES))
        if entry["kind"] == "recomputing" and len(hidden) < copies:
            yield f"{entry['stream']} recomputed {entry['to_ps']} ps with only disks {sorted(hidden)} out of reach"


@check
def published_files_equal_the_sequential_ones(record, reference):
    """Tables may come before the verdict, but once that is there, all are there."""
    right = reference.whole["files"]
    for entry in record.of("published"):
        files = final_files(entry, record, reference)
        names = files.keys() | right.keys() if files.keys() & VERDICTS.values() else files.keys()
        if wrong := sorted(name for name in names if files.get(name) != right.get(name)):
            yield f"{entry['folder']} differs in {', '.join(wrong)}"
    for done in record.of("done"):
        if any(done[key] != reference.whole["last"].get(key) for key in ("end_time_ps", "events", "digest")):
            yield f"{done['stream']} is done with {done['digest']}; sequential: {reference.whole['last']}"


def final_files(published, record, reference):
    """Before the verdict, a table may be the sequential run's at an `--until` that was given. Those are left out."""
    files = published["files"]
    if files.keys() & VERDICTS.values():
        return files
    stops = {end["until_ps"] for end in record.of("exited") if end["until_ps"]}
    return dict(files.items() - {table for stop in stops for table in reference.partial_tables(stop).items()})


@check
def a_real_bug_leaves_no_result(record, reference):
    if reference.whole["status"] == 0:
        return
    for entry in record.of("published"):
        if forbidden := sorted(final_files(entry, record, reference).keys() - {"diagnostic.json"}):
            yield f"{entry['folder']} holds {', '.join(forbidden)}"
    for commit in record.of("commit"):
        if commit["time_ps"] > reference.last_time_ps:
            yield f"{commit['time_ps']} ps was committed, past the bug at {reference.last_time_ps} ps"


@check
def the_run_ends_with_the_sequential_verdict(record, reference):
    status = reference.whole["status"]
    if not any(VERDICTS[status] in entry["files"] for entry in record.of("published")):
        yield f"no {VERDICTS[status]} was published"
    for end in filterfalse(stopped_at_until, record.of("exited")):
        if end["status"] in VERDICTS and end["status"] != status:
            yield f"{end['stream']} exited with {end['status']}, not {status}"
        elif end["status"] == status and VERDICTS[status] not in end["files"]:
            if not may_leave_the_files_to_others(record, end["stream"], reference):
                yield f"{end['stream']} exited with {status} and left no {VERDICTS[status]}"


def may_leave_the_files_to_others(record, stream, reference):
    """Large tables go only to the first hosts, and the rest must name some that have them.

    Of the loads, only `every-event` has tables that are too large to go to all hosts.
    """
    host = re.search(r"host(\d+)$", stream)
    keepers = COPIES + TABLE_BUDGET // max(1, reference.whole["table_bytes"])
    names_others = any(done["stream"] == stream and done.get("result_hosts") for done in record.of("done"))
    return host and int(host[1]) >= keepers and names_others


@check
def recovery_needs_no_person(record, _):
    """A process may give up only over a fault that no program can mend, and must then say why.

    Finding no majority is such a fault only for a host whose disk has seen nothing of the run: either
    it comes after the end, or it is stranded. The run must still reach its verdict: see `destroy_machine`.
    """
    run_is_over = False
    stopped_as_asked = {end["stream"] for end in record.of("exited") if stopped_on_a_warning(record, end)}
    for end in filterfalse(stopped_at_until, record.of("exited")):
        is_alone = run_is_over or is_stranded(record, end)
        too_late = [TOO_LATE] if is_alone and waited_as_a_stranger(record, end) else []
        if end["status"] in VERDICTS:
            run_is_over = True
        elif end["killed"] or end["stream"] in stopped_as_asked:
            continue
        elif end["status"] not in (1, 2) or not any(re.search(why, end["said"]) for why in end["excuses"] + too_late):
            yield f"{end['stream']} gave up with {end['status']}: {end['said'][-300:]!r}"


def gave_up_stranded(record, end):
    return re.search(TOO_LATE, end["said"]) and is_stranded(record, end)


def is_stranded(record, end):
    """Half of the machines or more are gone for good, and none of the rest has worked in the run."""
    before = Record(takewhile(lambda entry: entry is not end, record.entries))
    gone = len(before.of("destroyed")) - len(before.of("replaced"))
    return 2 * gone >= before.of("launched")[-1]["hosts"] and not veterans(record, before=end)


def waited_as_a_stranger(record, end):
    """It has no checkpoint, has not worked with this disk, and gave up with status 1 after the whole wait."""
    launch = next(entry for entry in record.of("launched") if entry["stream"] == end["stream"])
    knows_the_run = end["has_checkpoint"] or launch["seat"] in veterans(record, before=end)
    return end["status"] == 1 and not knows_the_run and end["at"] - launch["at"] >= WAIT_FOR_A_MAJORITY_S


def veterans(record, before):
    """The hosts that have said that they work in the run, or of which a launcher has, and still have their disks."""
    seats, found = {}, set()
    for entry in takewhile(lambda entry: entry is not before, record.entries):
        if entry["kind"] == "launched":
            seats[entry["stream"]] = entry["seat"]
        elif entry["kind"] == "started":
            working = {worker["host"] for worker in entry["workers"]}
            found |= working if seats[entry["stream"]] == LAUNCHER else working & {seats[entry["stream"]]}
        elif entry["kind"] == "progress" and entry.get("events") and seats[entry["stream"]] != LAUNCHER:
            found.add(seats[entry["stream"]])
        elif entry["kind"] == "disk-replaced":
            found.discard(entry["host"])
    return found


def stopped_on_a_warning(record, end):
    """With a `preempted` line and status 1; or by the signal itself, before it had printed anything."""
    own = [entry for entry in record.entries if entry.get("stream") == end["stream"]]
    kinds, signals = {entry["kind"] for entry in own}, {entry["signal"] for entry in own if entry["kind"] == "warned"}
    if "preempted" in kinds:
        return bool(signals) and end["status"] == 1
    return -end["status"] in signals and kinds <= {"launched", "warned", "exited"}


def by_stream(record):
    streams = defaultdict(list)
    for entry in record.entries:
        streams[entry.get("stream")].append(entry)
    return [(stream, Record(entries)) for stream, entries in streams.items() if stream]


@check
def a_preempted_run_stops_at_a_fresh_commit(record, _):
    """It may stop without one only if work had not begun, or none could be had in time.

    Fresh means no earlier than its progress when it was warned.
    """
    for stream, own in by_stream(record):
        warnings = own.of("warned")
        for line in own.of("preempted"):
            if not warnings:
                yield f"{stream} was pre-empted without a signal"
                continue
            before = Record(own.entries[: own.entries.index(warnings[0])])
            commits = [entry["time_ps"] for entry in own.of("commit", "resumed")]
            progress = before.of("progress", "started")
            if line["time_ps"] is None:
                waited_s = line["at"] - warnings[0]["at"]
                if before.of("started") and waited_s < PREEMPTION_LIMIT_S:
                    yield f"{stream} stopped without a commit, {waited_s:.1f} s after the signal"
            elif commits[-1:] != [line["time_ps"]]:
                yield f"{stream} stopped at {line['time_ps']} ps, but its last commit was {commits[-1:]}"
            elif progress and line["time_ps"] < progress[-1].get("time_ps", 0):
                yield f"{stream} stopped at {line['time_ps']} ps, but had reached {progress[-1]['time_ps']} ps"


@check
def a_warning_is_heeded(record, _):
    """A launcher that is told stops, unless its run ends first. So it announces few commits more."""
    for stream, own in by_stream(record):
        for warning in [warning for warning in own.of("warned") if warning["directly"]][:1]:
            after = Record(own.entries[own.entries.index(warning) :])
            if (commits := len({commit["time_ps"] for commit in after.of("commit")})) > COMMITS_AFTER_A_WARNING:
                yield f"{stream} announced {commits} more commits after signal {warning['signal']}"


@check
def a_move_says_why_and_relieves_few(record, _):
    may_leave = bool(record.of("terminated") or record.of("lines-removed"))
    reasons = ["slow", "retry", "uneven", "resize"] + ["leave"] * may_leave
    for move in record.of("moving"):
        hosts = max((entry.get("hosts", 0) for entry in record.of("launched")), default=0)
        if move["reason"] not in reasons:
            yield f"{move['stream']} moved work for the reason {move['reason']!r}"
        elif move["reason"] == "slow" and hosts and not 1 <= len(move["hosts"]) <= max(1, hosts // 4):
            yield f"{move['stream']} relieved {move['hosts']} of {hosts} hosts"


@check
def a_what_if_starts_from_a_checkpoint_of_its_parent(record, _):
    """Every plan's change is late, so only faults or damage may leave it none to start from."""
    for parent in record.of("parent"):
        for branch in record.of("branched"):
            if branch["time_ps"] and branch["time_ps"] not in parent["checkpoints"]:
                yield f"{branch['stream']} branched at {branch['time_ps']} ps, where its parent has no checkpoint"
        if parent["is_whole"] and not any(line["time_ps"] for line in record.of("branched", "resumed")):
            yield f"it started from zero: {[branch['reason'] for branch in record.of('branched')]}"


@check
def a_what_if_leaves_its_parent_untouched(record, _):
    for parent in record.of("parent"):
        if parent["touched"]:
            yield f"it changed {parent['touched'][:4]}"


@check
def runs_on_one_store_leave_each_other_alone(record, reference):
    for entry in record.of("in-store"):
        # A file's name has its time, its epoch, its rank and the number of files.
        if not entry["files"] or len(entry["files"]) < int(entry["files"][0].split("-")[3]):
            yield f"{entry['run']} recorded {entry['checkpoint']}, of which the store has only {entry['files']}"
    for entry in record.of("neighbour-stopped"):
        if entry["partial"] != reference.partial(entry["until_ps"]):
            yield f"the second run stopped at {entry['until_ps']} ps with the partial result {entry['partial']}"


@check
def nothing_hangs(record, _):
    for hang in record.of("hang"):
        yield f"still running {hang['limit_s']} s after the last fault: {hang['streams']}"


@check
def a_hung_disk_is_named(record, _):
    """Some process says whose disk it is, if the run goes on for long enough. The host must have started."""
    for hang in record.of("disk-hung"):
        later = Record(record.entries[record.entries.index(hang) :])
        end = (later.of("disk-answers", "hang") or later.entries[-1:])[0]
        is_named = any(re.search(rf"disk of host {hang['host']}\b", line["text"]) for line in later.of("said"))
        if end["at"] - hang["at"] > NOTICE_LIMIT_S and not is_named:
            yield f"the disk of host {hang['host']} hung for {end['at'] - hang['at']:.0f} s, and nothing said so"


@check
def no_process_is_left_over(record, _):
    for entry in record.of("left-over"):
        yield entry["command"][:120]


@check
def output_is_json_lines(record, _):
    for entry in record.of("garbled"):
        yield f"{entry['stream']} printed {entry['text'][:120]!r}"


@check
def impostors_take_no_part(record, _):
    impostors = {entry["pid"] for entry in record.of("impostor")}
    for started in record.of("started"):
        for pid in impostors & {host["pid"] for host in started["hosts"]}:
            yield f"process {pid}, which has another scenario, was given work"


@check
def secrets_stay_private(record, _):
    for secret in record.of("secret"):
        if secret["mode"] & 0o077:
            yield f"{secret['path']} has mode {secret['mode']:o}"
        for entry in record.of("process"):
            if any(spelling in entry["command"] for spelling in secret["spellings"]):
                yield f"{secret['path']} is on the command line {entry['command'][:80]}"


@check
def one_machine_listens_on_loopback_only(record, _):
    for entry in record.of("listening"):
        if not entry["loopback"]:
            yield f"a socket listens on {entry['address']}"


@check
def verify_agrees(record, _):
    """It may object only by naming a file that the harness damaged."""
    for entry in record.of("verified"):
        unwrapped = re.sub(r"[\s│]", "", entry["said"])
        if entry["status"] != 0 and not any(damaged["name"] in unwrapped for damaged in record.of("damaged")):
            yield f"exit {entry['status']}: {entry['said'][-300:]!r}"


@check
def another_scenario_or_build_is_refused_untouched(record, _):
    for entry in record.of("offered-another-scenario", "offered-another-build"):
        if entry["status"] != 2 or entry["touched"]:
            yield f"{entry['kind']}: exit {entry['status']}, and touched {entry['touched']}"
