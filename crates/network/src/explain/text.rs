//! The findings as the terminal shows them.

use std::fmt::{self, Display, Formatter};

use warpsim_model::{Bytes, Time};
use warpsim_net_base::rounding::roughly;

use super::findings::{Cause, Culprit, Findings, Hop, Message, Outage};

/// The JSON has more.
const CAUSES_SHOWN: usize = 5;
const OUTAGES_SHOWN: usize = 4;

fn time(picoseconds: u64) -> Time {
    roughly(picoseconds as f64)
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

impl Display for Findings {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if self.since_ps > 0 {
            writeln!(f, "This is of the messages that began to leave from {} on.\n", Time(self.since_ps))?;
        }
        if self.undelivered > 0 {
            writeln!(
                f,
                "{} began to leave and never arrived.\n",
                counted(self.undelivered as u64, "message")
            )?;
        }
        let heading =
            if self.causes.is_empty() { "No link held a packet up." } else { "Causes, worst first:" };
        writeln!(f, "{heading}")?;
        for (number, cause) in (1..).zip(self.causes.iter().take(CAUSES_SHOWN)) {
            write!(f, "{number}. {cause}")?;
        }
        if !self.slowest.is_empty() {
            writeln!(f, "\nThe slowest messages, and where the last packet of each waited:")?;
        }
        (1..).zip(&self.slowest).try_for_each(|(number, message)| write!(f, "{number}. {message}"))
    }
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { link, reason, .. } = self;
        let [from, to, longest] = [self.from_ps, self.to_ps, self.longest_wait_ps].map(time);
        let delay = match u64::try_from(self.delay_ps) {
            Ok(picoseconds) => time(picoseconds).to_string(),
            Err(_) => format!("{:.3e}s", self.delay_ps as f64 / 1e12),
        };
        writeln!(f, "{} was {reason}", link.name)?;
        if self.outages.is_empty() {
            writeln!(f, "     worst    from {from} to {to}")?;
        } else {
            let shown = self.outages.iter().take(OUTAGES_SHOWN).map(Outage::to_string);
            let others = self.outages.len().saturating_sub(OUTAGES_SHOWN);
            let more = (others > 0).then(|| format!("and {others} more"));
            writeln!(f, "     down     {}", Vec::from_iter(shown.chain(more)).join(", "))?;
            writeln!(f, "     losses   the first at {from}, the last at {to}")?;
        }
        self.meanwhile.iter().try_for_each(|outage| writeln!(f, "     while    {outage}"))?;
        let shares = self.shares.iter().map(|it| format!("{} ({:.0}%)", it.name, 100.0 * it.share));
        writeln!(f, "     traffic  {}", Vec::from_iter(shares).join(", "))?;
        let (messages, percent) = (counted(self.messages, "message"), 100.0 * self.delay_share);
        writeln!(f, "     delay    {delay} over {messages}, {percent:.0}% of all")?;
        let held_back = self.links_held_back as u64;
        let signs = [
            (self.longest_wait_ps, format!("waits of up to {longest}")),
            (held_back, format!("back-pressure on {}", counted(held_back, "link"))),
            (self.packets_lost, format!("{} dropped or trimmed", counted(self.packets_lost, "packet"))),
            (self.undelivered, format!("{} undelivered", counted(self.undelivered, "message"))),
        ];
        let signs = signs.into_iter().filter(|&(amount, _)| amount > 0).map(|(_, sign)| sign);
        writeln!(f, "     signs    {}", Vec::from_iter(signs).join(", "))
    }
}

impl Display for Outage {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.up_ps {
            Some(up) => write!(f, "from {} to {}", Time(self.down_ps), Time(up)),
            None => write!(f, "from {} on", Time(self.down_ps)),
        }
    }
}

impl Display for Message {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { source, destination, name, .. } = self;
        let (size, created, latency) = (Bytes(self.bytes), time(self.created_ps), time(self.latency_ps));
        write!(
            f,
            "{size} of {name} from endpoint {source} to {destination}, created at {created}, took {latency}"
        )?;
        if self.packets_lost > 0 {
            write!(f, " and lost {}", counted(self.packets_lost, "packet"))?;
        }
        writeln!(f)?;
        self.cause.iter().try_for_each(|cause| writeln!(f, "   mostly because of {cause}"))?;
        self.hops.iter().try_for_each(|hop| writeln!(f, "   {:>9}  {hop}", time(hop.wait_ps).to_string()))
    }
}

impl Display for Hop {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "for {}", self.link.name)?;
        match &self.behind {
            Some(culprit) if culprit.link == self.link => write!(f, ", {}", culprit.state()),
            Some(culprit) => write!(f, ", held back by {culprit}"),
            None if self.retransmit_wait_ps > 0 => {
                write!(
                    f,
                    ", held by its sender, which waited {} to retransmit",
                    time(self.retransmit_wait_ps)
                )
            }
            None if self.link.endpoint.is_some() && self.wait_ps > 0 => write!(f, ", held by its sender"),
            None => Ok(()),
        }
    }
}

impl Culprit {
    fn state(&self) -> String {
        let traffic =
            self.name.as_ref().filter(|_| self.reason == "congested").map(|name| format!(" by {name}"));
        format!("which was {}{}", self.reason, traffic.unwrap_or_default())
    }
}

impl Display for Culprit {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{}, {}", self.link.name, self.state())
    }
}
