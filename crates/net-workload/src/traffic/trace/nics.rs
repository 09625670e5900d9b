//! The endpoints of a GOAL rank that has several. The rank runs at its first, where all its operations are ordered and
//! matched. Each of the others only sends what the rank posts to it, and tells the rank of what arrives.
//!
//! ```text
//!  rank ── notice ──▶ its nic n ══ message ══▶ the peer's nic n ── notice ──▶ peer
//! ```

use warpsim_model::{Impossible, Invalid, impossible};

use super::layout::Header;
use super::operation::{Action, OpId};
use super::replay::{Notice, Replay};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::host::Host;
use crate::traffic::job::NOTICE_TAGS;
use crate::traffic::members::Members;

/// The endpoints of all ranks' first nics, then those of their second ones, and so on. So a rank's number is its place.
pub fn seat(
    given: Option<u64>,
    header: &Header,
    path: &str,
    entry: &mut Blueprint,
) -> Result<(u32, Members), Invalid> {
    let (keys, ranks, in_file) = (entry.keys, header.ranks, u32::from(header.contents.last_nic) + 1);
    let nics = keys.count("nics", given.unwrap_or(1))?;
    if given.is_none() && in_file > 1 {
        let problem = format!("the {in_file} nics of each rank in {path} all share one endpoint's link");
        let fix = format!(
            "say `nics = {in_file}` to give each an endpoint of its own, or `nics = 1` if they do share one"
        );
        entry.inputs.warn(keys.invalid("nics", problem, fix));
    }
    if nics == 1 {
        return Ok((1, entry.members.clone()));
    }
    let (needed, members) = (u64::from(ranks) * u64::from(nics), &entry.members);
    if needed > members.count.into() {
        let problem =
            format!("the {ranks} ranks of {path} need {needed} endpoints, and {} take part", members.count);
        return Err(keys.invalid(
            "nics",
            problem,
            "use a larger network, or let more of its `endpoints` take part",
        ));
    }
    let endpoints = (0..nics).flat_map(|nic| (0..ranks).map(move |rank| members.at(rank * nics + nic)));
    let members = Members::listed(endpoints.collect()).map_err(|endpoint| {
        keys.invalid("nics", format!("{endpoint:?} would be several nics"), "select each endpoint only once")
    })?;
    Ok((nics, members))
}

impl Replay {
    /// The place among its members of the endpoint that is a rank's nic.
    pub fn place_of(&self, rank: u32, nic: u16) -> u32 {
        u32::from(nic) % self.nics * self.schedule.header().ranks + rank
    }

    /// Whether this endpoint is a nic of a rank that runs at another.
    pub fn is_further_nic(&self, host: &dyn Host) -> bool {
        self.nics > 1
            && self.members.rank_of(host.me()).is_some_and(|place| place >= self.schedule.header().ranks)
    }

    /// At such an endpoint, sends the message that the notice with this tag posts.
    pub fn send_posted(&self, tag: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        let (_, send) = Notice::of(tag - NOTICE_TAGS);
        let Action::Send { to, size, nic, .. } = self.schedule.action(send) else {
            return Err(impossible!("a nic was told to send {send:?}, which is no send"));
        };
        host.send(self.members.at(self.place_of(to, nic)), size, send.0).map(drop)
    }

    /// At such an endpoint, tells its rank that the message of a send has arrived.
    pub fn pass_on(&self, send: OpId, host: &mut dyn Host) {
        host.tell(self.members.at(self.schedule.destination(send)), NOTICE_TAGS + Notice::Input.number(send));
    }
}
