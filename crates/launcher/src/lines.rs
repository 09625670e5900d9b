//! Which of the hosts' lines are shown. Their times never go back, and each commit is recorded first.

use std::time::{Duration, Instant};

use warpsim_catalog::CommitDelta;
use warpsim_cluster::{Error, Source, Status, StatusEvent};
use warpsim_model::Time;
use warpsim_recovery::{Announcement, HostId, timeouts};

use super::Launcher;
use super::failures::LeaderFailures;
use super::place::{Place, Places};
use super::recorder::{HeldBack, Recorder};
use super::supervisor::Supervisor;

/// For this long after the leader of a quorum was heard, the output of a minority is not shown.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);

impl Launcher<'_> {
    pub(super) fn show_status(&mut self, host: HostId, StatusEvent { source, status }: StatusEvent) {
        self.waits.note_news();
        if source == Source::Leader {
            self.quorum_last_heard = Some(Instant::now());
        }
        if matches!(status, Status::Announcement(Announcement::Resumed(_))) {
            self.raise_floor();
        }
        if let Status::Announcement(Announcement::Commit(commit)) = &status {
            self.say_if_behind(commit.time());
        }
        let has_time =
            matches!(status, Status::Announcement(Announcement::Commit(_) | Announcement::Resumed(_)));
        let is_old = has_time && self.may_be_old(host);
        if is_old || self.is_outdated(source, &status) || self.preemption.withholds(&status) {
            return;
        }
        // A commit counts only once it is shown.
        if !matches!(status, Status::Announcement(Announcement::Commit(_))) {
            self.preemption.observe(&status);
        }
        match status {
            Status::Announcement(Announcement::Commit(commit)) => {
                self.worked_at = Some(Instant::now());
                self.supervisors.iter_mut().for_each(Supervisor::note_commit);
                self.leader_failures = LeaderFailures::default();
                // A deposed leader's `started` line may have come late, and must not stand for the epoch that commits.
                if self.starts.last().is_some_and(|(leader, _)| *leader != host)
                    && let Some((_, started)) = self.starts.iter().find(|(leader, _)| *leader == host)
                {
                    self.show_start(host, started.clone());
                }
                let end = self.supervisors[host.index()].fresh_until().unwrap_or_else(Instant::now);
                self.show_commit(host, commit, self.can_be_overtaken.then_some(end))
            }
            Status::Announcement(started @ Announcement::Started { .. }) => self.show_start(host, started),
            status => self.display.show(status),
        }
    }

    /// Any few hosts may commit, so those that are left may be behind some that have been lost.
    fn say_if_behind(&mut self, commit: Time) {
        let (floor, is_idle) =
            (self.floor(), self.worked_at.is_some_and(|at| at.elapsed() > timeouts::HOLDUP_NOTICE));
        if commit < floor && is_idle && std::mem::replace(&mut self.said_behind, floor) != floor {
            self.display.warn(&format!(
                "commits are not announced until these hosts have passed {floor}, which others have committed; work goes on"
            ));
        }
    }

    /// Measures the round trips of new links, if their lag matters.
    pub(super) fn ping_links(&mut self) {
        if self.can_be_overtaken {
            self.supervisors.iter_mut().for_each(Supervisor::ping);
        }
    }

    /// Whether what a host has just said may have been held up, here or on its way.
    pub(super) fn may_be_old(&self, host: HostId) -> bool {
        crate::console::await_room();
        self.can_be_overtaken && self.supervisors[host.index()].fresh_until().is_none()
    }

    /// Whether a status is behind what has been shown, or comes from a minority while a quorum is at work.
    fn is_outdated(&self, source: Source, status: &Status) -> bool {
        match status {
            Status::Announcement(Announcement::Commit(commit)) => {
                !self.is_news(commit) || self.is_of_another_run(commit.time())
            }
            Status::Announcement(Announcement::Resumed(time))
                if *time < self.floor() || self.is_of_another_run(*time) =>
            {
                true
            }
            _ => {
                source == Source::MinorityLeader
                    && self.quorum_last_heard.is_some_and(|heard| heard.elapsed() < QUORUM_TIMEOUT)
            }
        }
    }

    fn show_start(&mut self, leader: HostId, started: Announcement) {
        // It would seem to be the new epoch's, and that may resume from a later time.
        self.held_back = None;
        self.worked_at.get_or_insert_with(Instant::now);
        self.starts.retain(|(other, _)| *other != leader);
        self.starts.push((leader, started.clone()));
        self.display.show(Status::Announcement(started));
    }

    /// No line may be earlier than this.
    pub(super) fn floor(&self) -> Time {
        self.floor.max(self.last_commit.unwrap_or_default())
    }

    /// Allows for another launcher in this folder, whose hosts are on other machines and may be further on.
    fn raise_floor(&mut self) {
        self.floor = self.floor.max(self.recorder.as_mut().and_then(Recorder::look).unwrap_or_default());
    }

    /// Fails if such a launcher has committed a later time, since the folder's partial result is then for it to write.
    pub(super) fn check_not_overtaken(&mut self, reached: Time) -> Result<(), Error> {
        let floor = self.floor.max(self.recorder.as_mut().and_then(Recorder::look_now).unwrap_or_default());
        if floor <= reached {
            return Ok(());
        }
        self.is_taken_over = true;
        Err(Error::Other(format!(
            "this launch reached {reached}, but another launcher has taken the run on to {floor}"
        )))
    }

    /// Whether a commit is past `--until`, though the folder has none or this launch has made one before that. Its user may
    /// have removed the folder to start afresh, but not on the hosts' machines.
    fn is_of_another_run(&self, commit: Time) -> bool {
        self.recorder.is_some()
            && (self.floor() == Time::ZERO || self.last_commit.is_some())
            && self.until.is_some_and(|until| (self.floor()..commit).contains(&until))
    }

    pub(super) fn refuse_another_run(&self, commit: Time) -> Result<(), Error> {
        if self.is_of_another_run(commit) {
            return Err(Error::BadInput(format!(
                "the hosts have a run in {} that is at {}, past --until, and this machine's folder of that name has no \
                     record of it. To start afresh, give --out another folder; or give a \
                     later --until to go on with that run",
                self.out.display(),
                commit
            )));
        }
        Ok(())
    }

    pub(super) fn is_news(&self, commit: &CommitDelta) -> bool {
        commit.time() >= self.floor && Some(commit.time()) > self.last_commit
    }

    /// The places of the hosts that have made a commit which this one announces, unless they have handed over since. An earlier
    /// launcher may have added some that this one has yet to hear of.
    fn members_beside(&self, announcer: HostId) -> Option<Places> {
        let members = self.starts.iter().rev().find_map(|(_, start)| match start {
            Announcement::Started { roster, .. } => {
                Some(Vec::from_iter(roster.iter().map(|it| it.0))).filter(|it| it.contains(&announcer))
            }
            _ => None,
        })?;
        let hosts =
            members.iter().map(|host| self.supervisors.get(host.index())).collect::<Option<Vec<_>>>()?;
        Some(hosts.into_iter().filter(|it| !it.has_handed_over).map(|it| self.place_of(it.host)).collect())
    }

    pub(super) fn place_of(&self, host: HostId) -> Place {
        Place::of_host(self.fleet.hosts[host].name.as_str(), host, &self.hosts_out).by(self.fleet.template())
    }

    /// Records a commit and then shows it, unless a later one has been shown already, or the record takes until another start may
    /// have overtaken it. A disk that is always slow must not silence the run, so it gets twice the time that it took before.
    pub(super) fn show_commit(
        &mut self,
        announcer: HostId,
        commit: CommitDelta,
        fresh_until: Option<Instant>,
    ) {
        if self.is_news(&commit) {
            // Lines keep their order while the disk is well. One that is not must not hold up all else.
            let members = self.members_beside(announcer);
            let is_well = self.recorder.as_ref().is_none_or(|recorder| recorder.record(&commit, members));
            let end = fresh_until.map(|end| end + 2 * self.recording_took);
            self.held_back = Some(HeldBack { commit, since: Instant::now(), end });
            self.release_commit(if is_well { timeouts::WAIT_NOTICE } else { Duration::ZERO });
        }
    }

    /// Shows the commit that is held back, if it is recorded within this time. Returns whether none is left.
    pub(super) fn release_commit(&mut self, wait: Duration) -> bool {
        let Some(time) = self.held_back.as_ref().map(|held| held.commit.time()) else { return true };
        let warn = |text: &str| self.display.warn(text);
        let is_recorded = match &mut self.recorder {
            Some(recorder) => recorder.await_sync(time, wait, warn),
            None => warpsim_run_folder::fence().is_ok(),
        };
        if is_recorded {
            self.raise_floor();
        }
        let Some(HeldBack { commit, since, end }) = self.held_back.take_if(|_| is_recorded) else {
            return false;
        };
        self.recording_took = since.elapsed();
        if time >= self.floor && end.is_none_or(|end| Instant::now() <= end) {
            self.last_commit = Some(time);
            self.has_caught_up = true;
            self.outage.reset();
            self.display.commit(time, commit.totals);
            self.preemption.observe(&Status::Announcement(Announcement::Commit(commit)));
        }
        true
    }
}
