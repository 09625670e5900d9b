"""The checker can fail: each test spoils one thing in a real run, and sees it caught."""

import copy
import dataclasses
import filecmp
import multiprocessing
import re
import shutil
import subprocess
import tempfile
import unittest
from itertools import product
from pathlib import Path
from random import Random

from .campaign import change_build_hash, judge
from .disks import Disks
from .plan import fixed
from .promises import breaches
from .record import Record

# The tests need commits to spoil, and on a busy machine only a run held back is sure to have any.
CRASHED = dataclasses.replace(fixed(101, "local", 3, "keep-alives", "blackout under-way"), pause_at=0.1)
BUGGY = fixed(102, "single", 1, "duplicate-ack")
SYNCS_NOTHING = dataclasses.replace(fixed(103, "single", 1, "keep-alives"), pause_at=0.1)
SHARDS_UNSYNCED = "commits_are_synced_before_they_are_announced"
RECORD_UNSYNCED = "a_commits_record_is_synced_before_it_is_announced"
WRONG_PARTIAL = "a_partial_result_is_the_sequential_one_and_gives_way_to_the_verdict"
GAVE_UP = {"recovery_needs_no_person"}


def run(tools):
    # A library ahead of the shim turns the real program into one that never syncs.
    liar = tools.folder / "no-sync.so"
    source = "int fsync(int file) { return 0; } int fdatasync(int file) { return 0; }"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", liar], input=source, text=True, check=True)
    lying = dataclasses.replace(tools, shim=f"{liar}:{tools.shim}")
    trials = [(tools, CRASHED), (tools, BUGGY), (lying, SYNCS_NOTHING)]
    with multiprocessing.Pool(len(trials), maxtasksperchild=1) as pool:
        outcomes = pool.starmap(judge, trials, chunksize=1)
    Checker.tools = tools
    Checker.records = {plan: Record.load(f"{o['kept']}/record.jsonl") for (_, plan), o in zip(trials, outcomes)}
    tests = unittest.TestSuite(map(unittest.defaultTestLoader.loadTestsFromTestCase, [Checker, PowerLoss, OtherBuild]))
    return unittest.TextTestRunner().run(tests).wasSuccessful()


class Checker(unittest.TestCase):
    def given(self, plan):
        self.reference, self.record = self.tools.reference(plan), copy.deepcopy(self.records[plan])
        return self.record

    def caught(self):
        return {check for check, _ in breaches(self.record, self.reference)}

    def launch(self, stream, **details):
        self.record.add(**self.records[CRASHED].of("launched")[0] | {"stream": stream} | details)

    def test_honest_runs_pass(self):
        for plan in CRASHED, BUGGY:
            self.given(plan)
            self.assertEqual(breaches(self.record, self.reference), [])

    def test_a_retracted_commit_is_caught(self):
        record = self.given(CRASHED)
        record.entries.append(record.of("commit")[-1] | {"time_ps": 1} | self.prefix(1))
        self.assertIn("commits_never_go_back", self.caught())

    def test_a_commit_retracted_by_a_restart_is_caught(self):
        record = self.given(CRASHED)
        self.launch("again")
        record.add("commit", stream="again", time_ps=1, **self.prefix(1))
        self.assertIn("commits_never_go_back", self.caught())

    def test_a_commit_below_that_of_a_host_beside_it_is_caught(self):
        record = self.given(CRASHED)
        record.add("commit", stream=record.of("commit")[0]["stream"], time_ps=1, after_ps=2, **self.prefix(1))
        record.entries.insert(record.entries.index(record.of("commit")[0]), record.entries.pop())
        self.assertIn("commits_never_go_back", self.caught())

    def test_resuming_too_early_is_caught(self):
        record = self.given(CRASHED)
        self.launch("again")
        record.add("resumed", stream="again", time_ps=record.of("commit")[-1]["time_ps"] - 1)
        self.assertEqual(self.caught(), {"work_resumes_from_the_last_commit"})

    def test_a_run_that_owes_commits_and_announces_none_is_caught(self):
        record = self.given(CRASHED)
        record.entries.remove(record.of("commits-owed")[0])
        record.add("commits-owed")
        record.add("hang", limit_s=180, streams=[])
        self.assertEqual(self.caught(), {"a_quorum_announces_commits", "nothing_hangs"})
        record.entries = [entry for entry in record.entries if entry["kind"] not in ("commit", "hang")]
        self.assertIn("a_quorum_announces_commits", self.caught())

    def test_until_must_stop_at_its_commit_and_leave_no_result(self):
        wrong = {"until_stops_at_its_commit"}
        cases = [(0, True, {}, set()), (0, False, {}, wrong), (1, True, {}, wrong)]
        for later, has_tables, verdict, caught in [*cases, (0, True, {"result.json": "any"}, wrong | {WRONG_PARTIAL})]:
            commit = self.given(CRASHED).of("commit")[-1]
            stop = {"stream": commit["stream"], "status": 0, "until_ps": commit["time_ps"] + later}
            stop["files"] = (self.reference.partial_tables(stop["until_ps"]) if has_tables else {}) | verdict
            stop["partial"] = None if verdict else self.reference.partial(stop["until_ps"])
            self.record.entries.append(self.record.of("exited")[-1] | stop)
            self.assertEqual(self.caught(), caught)

    def test_a_partial_result_beside_the_verdict_is_caught(self):
        self.given(CRASHED).of("exited")[-1]["partial"] = "any"
        self.assertEqual(self.caught(), {WRONG_PARTIAL})

    def test_a_record_on_half_of_the_hosts_is_caught_if_they_are_the_authority(self):
        for needs_majority, caught in (True, {RECORD_UNSYNCED}), (False, set()):
            for launch in self.given(CRASHED).of("launched"):
                launch.update(hosts=6, needs_majority=needs_majority)
            self.assertEqual(self.caught(), caught)

    def test_a_disk_that_hangs_in_silence_is_caught(self):
        for host, caught in (1, set()), (2, {"a_hung_disk_is_named"}):
            record = self.given(CRASHED)
            record.add("disk-hung", host=1, at=0)
            record.add("said", text=f"the disk of host {host} does not answer")
            record.add("disk-answers", host=1, at=16)
            self.assertEqual(self.caught(), caught)

    def test_a_wrong_digest_is_caught(self):
        self.given(CRASHED).of("commit")[0]["digest"] = "0" * 32
        self.assertEqual(self.caught(), {"commits_equal_the_sequential_prefix"})

    def test_a_wrong_table_is_caught(self):
        self.given(CRASHED).of("published")[-1]["files"]["tables/links.parquet"] = "other"
        self.assertEqual(self.caught(), {"published_files_equal_the_sequential_ones"})

    def test_a_result_after_a_real_bug_is_caught(self):
        self.given(BUGGY).of("published")[-1]["files"]["result.json"] = "any"
        self.assertIn("a_real_bug_leaves_no_result", self.caught())

    def test_a_program_that_never_syncs_is_caught(self):
        self.given(SYNCS_NOTHING)
        self.assertEqual(self.caught(), {SHARDS_UNSYNCED, RECORD_UNSYNCED})

    def test_a_commit_announced_before_its_third_copy_is_caught(self):
        for folder, check in ("checkpoints", SHARDS_UNSYNCED), ("commits", RECORD_UNSYNCED):
            late = re.compile(f"hosts/2/.*{folder}/")
            self.given(CRASHED).entries.sort(key=lambda entry: bool(late.search(entry.get("path", ""))))
            self.assertEqual(self.caught(), {check})

    def test_a_record_on_no_majority_or_not_in_the_store_is_caught(self):
        """Only one launch is spoilt, before the blackout or after it, so that a commit must be held against its own."""
        for shape, which in product([{"hosts": 6}, {"store": True}], [0, -1]):
            record = self.given(CRASHED)
            stream = record.of("commit")[which]["stream"]
            next(launch for launch in record.of("launched") if launch["stream"] == stream).update(shape)
            for started in record.of("started"):
                started["hosts"] += [{"host": 3, "pid": 0}] * ("hosts" in shape)
            self.assertEqual(self.caught(), {RECORD_UNSYNCED})

    def test_a_record_that_one_host_of_its_epoch_lacks_is_caught(self):
        for started in self.given(CRASHED).of("started"):
            started["hosts"].append({"host": 3, "pid": 0})
        self.assertEqual(self.caught(), {RECORD_UNSYNCED})

    def test_only_a_spare_that_is_said_to_be_dropped_may_lack_a_record(self) -> None:
        for dropped, caught in (3, set()), (4, {RECORD_UNSYNCED}):
            record = self.given(CRASHED)
            for started in record.of("started"):
                started["hosts"].append({"host": 3, "pid": 0})
                record.add("said", at=started["at"], by="", text=f"going on without spare host {dropped}")
            self.assertEqual(self.caught(), caught)

    def test_copies_that_are_all_in_one_rack_are_caught(self):
        for racks, caught in [("aaab", {"no_rack_holds_all_copies"}), ("aab", set())]:
            for launch in self.given(CRASHED).of("launched"):
                launch["racks"] = racks
            self.assertEqual(self.caught(), caught)

    def test_a_host_that_only_names_those_with_a_small_result_is_caught(self):
        record = self.given(CRASHED)
        record.of("done")[-1]["result_hosts"] = [record.of("published")[-1]["host"]]
        record.of("exited")[-1]["files"] = {}
        self.assertEqual(self.caught(), {"the_run_ends_with_the_sequential_verdict"})

    def gives_up(self, has_checkpoint=False, waited_s=120):
        """Host 0, started by hand, finds no majority."""
        self.launch("alone", seat=0, at=0)
        said = "only 1 of the 3 hosts could be reached"
        end = {"stream": "alone", "at": waited_s, "status": 1, "said": said, "has_checkpoint": has_checkpoint}
        self.record.entries.append(self.records[CRASHED].of("exited")[-1] | end)
        return self.caught()

    def test_a_late_host_may_give_up_only_after_the_wait_and_with_a_new_disk(self):
        for details, caught in ({}, set()), ({"has_checkpoint": True}, GAVE_UP), ({"waited_s": 119}, GAVE_UP):
            self.given(CRASHED).add("disk-replaced", host=0)
            self.assertEqual(self.gives_up(**details), caught)

    def test_a_host_that_has_worked_may_not_give_up_even_without_a_checkpoint(self):
        self.given(CRASHED).add("disk-replaced", host=1)
        self.assertEqual(self.gives_up(), GAVE_UP)

    def stranded(self, *history, **details):
        """Before any end, and with all else as in `gives_up`."""
        self.given(CRASHED).entries.clear()
        self.record.add("launched", stream="first", seat=0, hosts=3, cold=True)
        for kind, host in history:
            self.record.add(kind, stream="first", host=host, hosts=[], workers=[{"host": host}], events=1)
        return self.gives_up(**details)

    def test_a_survivor_may_give_up_only_if_it_knows_nothing_and_has_no_majority_and_a_verdict_is_still_owed(self):
        gone, no_verdict = (("destroyed", 1), ("destroyed", 2)), {"the_run_ends_with_the_sequential_verdict"}
        self.assertEqual(self.stranded(*gone), no_verdict)
        for history in (), gone[:1], (*gone, ("replaced", 2)), (("started", 0), *gone), (("progress", 0), *gone):
            self.assertEqual(self.stranded(*history), GAVE_UP | no_verdict)
        for details in {"has_checkpoint": True}, {"waited_s": 119}:
            self.assertEqual(self.stranded(*gone, **details), GAVE_UP | no_verdict)

    def test_a_secret_on_a_command_line_is_caught(self):
        record = self.given(CRASHED)
        record.add("secret", path="secret", mode=0o600, spellings=["--index"])
        self.assertEqual(self.caught(), {"secrets_stay_private"})

    def preempted(self, *lines, warned=True):
        """A further launch that needs no shards, prints these lines after a signal, and exits with status 1."""
        record = self.given(CRASHED)
        at = record.of("commit")[-1]["time_ps"]
        self.launch("again", copies=0, cold=False)
        record.add("started", stream="again", hosts=[], workers=[])
        record.add("progress", stream="again", time_ps=at + 10)
        if warned:
            record.add("warned", stream="again", signal=10, directly=True)
        for kind, later in lines:
            time_ps = None if later is None else at + later
            for host in range(CRASHED.hosts if kind == "commit" else 0):
                record.add("synced", path=f"hosts/{host}/commits/{time_ps}-1")
            details = self.prefix(time_ps) if kind == "commit" else {"hosts": [], "workers": []}
            record.add(kind, stream="again", time_ps=time_ps, **details)
        record.entries.append(record.of("exited")[-1] | {"stream": "again", "status": 1, "said": ""})
        return self.caught()

    def test_a_run_may_stop_at_a_fresh_commit_only_if_it_was_told_to(self):
        lines = ("commit", 10), ("preempted", 10)
        self.assertEqual(self.preempted(*lines), set())
        self.assertIn("recovery_needs_no_person", self.preempted(*lines, warned=False))
        self.assertIn("recovery_needs_no_person", self.preempted(lines[0]))

    def test_stopping_at_a_stale_or_unannounced_commit_or_at_none_is_caught(self):
        for lines in [("commit", 5), ("preempted", 5)], [("preempted", 10)], [("preempted", None)]:
            self.assertEqual(self.preempted(*lines), {"a_preempted_run_stops_at_a_fresh_commit"})

    def test_a_preempted_run_must_exit_with_1_and_resume(self):
        self.assertEqual(self.preempted(("commit", 10), ("preempted", 10)), set())
        self.record.of("exited")[-1]["status"] = 2
        self.launch("requeued")
        self.record.add("resumed", stream="requeued", time_ps=0)
        self.assertEqual(self.caught(), {"recovery_needs_no_person", "work_resumes_from_the_last_commit"})

    def test_a_new_epoch_is_no_excuse_for_a_stale_commit(self):
        stale = self.preempted(("started", None), ("commit", 5), ("preempted", 5))
        self.assertEqual(stale, {"a_preempted_run_stops_at_a_fresh_commit"})

    def test_an_unheeded_warning_is_caught(self):
        commits = [("commit", later) for later in range(10, 14)]
        self.assertEqual(self.preempted(*commits, ("preempted", 13)), {"a_warning_is_heeded"})

    def test_relieving_two_hosts_of_three_is_caught(self):
        self.given(CRASHED).add("moving", stream="1-run", reason="slow", hosts=[0, 1])
        self.assertEqual(self.caught(), {"a_move_says_why_and_relieves_few"})

    def test_a_what_if_that_ignores_its_parent_or_changes_it_is_caught(self):
        wrong_start = {"a_what_if_starts_from_a_checkpoint_of_its_parent"}
        touching = {"a_what_if_leaves_its_parent_untouched"}
        for time_ps, touched, caught in (5, [], set()), (0, [], wrong_start), (6, [], wrong_start), (5, ["any"], touching):
            record = self.given(BUGGY)
            record.add("branched", stream="1-run", time_ps=time_ps, reason=None)
            record.add("parent", checkpoints=[5], is_whole=True, touched=touched)
            self.assertEqual(self.caught(), caught)

    def test_a_what_if_may_not_recompute_its_start_though_every_copy_so_far_is_hidden(self):
        for holders in [0], [0, 1]:
            record = self.given(CRASHED)
            record.add("branched", stream="1-run", time_ps=5, reason=None)
            for host in holders:
                record.add("synced", path=f"hosts/{host}/commits/5-1")
            record.add("fault", hides=[0])
            record.add("recomputing", stream="1-run", from_ps=0, to_ps=5)
            self.assertEqual(self.caught(), {"only_lost_checkpoints_are_recomputed"})

    def test_copies_on_one_machine_count_once(self):
        record = self.given(CRASHED)
        for entry in record.of("synced"):
            entry["path"] = entry["path"].replace("shared/", "machine0/")
        self.assertEqual(self.caught(), {SHARDS_UNSYNCED})

    def test_a_checkpoint_that_another_run_has_taken_from_the_store_is_caught(self):
        harmed = {"runs_on_one_store_leave_each_other_alone"}
        for ranks, caught in ([0, 1], set()), ([1], harmed), ([], harmed):
            files = [f"5-1-{rank}-2-0-0" for rank in ranks]
            self.given(CRASHED).add("in-store", run="the first run", checkpoint="5-1", files=files)
            self.assertEqual(self.caught(), caught)

    def prefix(self, time_ps):
        return {key: self.reference.prefix(time_ps)[key] for key in ("events", "digest")}


class PowerLoss(unittest.TestCase):
    def test_only_a_synced_file_in_a_synced_folder_is_sure_to_survive(self):
        class Unlucky(Random):
            def random(self):
                return 0.0

        with tempfile.TemporaryDirectory() as folder:
            root = Path(folder)
            disks = Disks(root, Record())
            for name in "safe", "torn":
                (root / name).write_text("content")
            disks.sync(root / "safe")
            disks.sync(root)
            (root / "nameless").write_text("content")
            disks.sync(root / "nameless")
            disks.lose_unsynced(root, Unlucky())
            self.assertEqual((root / "safe").read_text(), "content")
            self.assertNotEqual((root / "torn").read_text(), "content")
            self.assertFalse((root / "nameless").exists())


class OtherBuild(unittest.TestCase):
    def test_a_program_is_changed_though_a_process_still_runs_it(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            program = Path(shutil.copy(Checker.tools.program, folder))
            # It waits for a launcher's query, until its standard input is closed.
            with subprocess.Popen([program, "name-build"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as user:
                change_build_hash(program)
                self.assertIsNone(user.poll())
                user.kill()
            self.assertFalse(filecmp.cmp(program, Checker.tools.program, shallow=False))
