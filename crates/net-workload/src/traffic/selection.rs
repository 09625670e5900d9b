//! How a scenario says which endpoints take part: evenly spaced, by list, by file or at random.

use std::collections::BTreeSet;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Inputs, Invalid, Random};

use super::endpoint_list::{self, Span};
use super::members::Members;
use super::shuffle::Shuffle;
use super::slots::Slots;
use crate::ids::EndpointId;
pub use crate::layout::numbering::Numbering;
use crate::scenario::keys::Keys;
use crate::scenario::number_or_text::NumberOrText;
use crate::text_file;

/// Evenly spaced endpoints, or those of one of `list`, `file` and `random`.
#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    /// The number of the first endpoint. Default: `0`.
    first: Option<u64>,
    /// How many there are. Default: as many as fit.
    count: Option<u64>,
    /// The step from one number to the next. Default: `1`.
    stride: Option<u64>,
    /// The endpoints' numbers in the order of their ranks, as in `[4, 0, 9]` or `["8-15", 2]`. One that is listed again has several ranks. Default: none.
    list: Option<Vec<NumberOrText>>,
    /// A file with such a list, parted by spaces, commas or lines, or a table with a column `endpoint`. Default: none.
    file: Option<String>,
    /// So many, drawn from those that no other selection has, such as `endpoints` or `servers`, and ranked in ascending order. They are whole
    /// servers if the number allows that. Default: none.
    random: Option<u64>,
    /// Only so many of each server, as in `64` for racks of 72: its first, or those from the place that `first` has in its own. `stride` then steps
    /// within a server, and `count` and `random` still count endpoints. Default: all.
    per_server: Option<u64>,
}

/// The network's endpoints, and which of them have been given to an entry.
#[derive(Clone)]
pub struct Pool<'a> {
    numbering: &'a Numbering,
    per_server: u32,
    taken: BTreeSet<EndpointId>,
}

impl Selection {
    pub(super) fn is_random(&self) -> bool {
        self.random.is_some()
    }

    /// Its key that can name an endpoint twice.
    pub(super) fn listing_key(&self) -> &'static str {
        if self.file.is_some() { "file" } else { "list" }
    }

    /// Whether it says how many endpoints it has, and does not just take as many as fit.
    pub(super) fn is_counted(&self) -> bool {
        self.count.or(self.random).is_some() || self.list.is_some() || self.file.is_some()
    }
}

impl<'a> Pool<'a> {
    pub(super) fn new(numbering: &'a Numbering, per_server: u32) -> Self {
        Self { numbering, per_server, taken: BTreeSet::new() }
    }

    /// One in which just these endpoints are free.
    pub(super) fn only(&self, members: &Members) -> Self {
        Self { taken: self.endpoints().filter(|&it| members.rank_of(it).is_none()).collect(), ..*self }
    }

    /// Keeps later draws off these endpoints. An entry that has all of them is background traffic, and keeps none.
    pub fn take(&mut self, members: &Members) {
        if members.count < self.numbering.count() {
            self.taken.extend(members.iter());
        }
    }

    /// The endpoints of a selection, whose own table `keys` checks.
    pub(super) fn select(
        &self,
        given: &Selection,
        keys: Keys,
        random: &mut Random,
        inputs: &mut dyn Inputs,
    ) -> Result<Members, Invalid> {
        let is_spaced = given.first.or(given.count).or(given.stride).is_some();
        match (&given.list, &given.file, given.random) {
            (None, None, None) => self.evenly_spaced(given, keys),
            (Some(list), None, None) if !is_spaced && given.per_server.is_none() => {
                let mut spans = Vec::new();
                let read =
                    list.iter().try_for_each(|item| endpoint_list::add_spans(&item.to_string(), &mut spans));
                read.map_err(|problem| {
                    keys.invalid("list", problem, "write numbers, and ranges such as \"0-7\"")
                })?;
                self.listed(spans, keys, "list")
            }
            (None, Some(path), None) if !is_spaced && given.per_server.is_none() => {
                let spans = endpoint_list::parse(&text_file::read(keys, "file", path, inputs)?);
                let (spans, unused) = spans.map_err(|flaw| flaw.blame(keys, "file", path))?;
                unused.into_iter().for_each(|flaw| inputs.warn(flaw.blame(keys, "file", path)));
                self.listed(spans, keys, "file")
            }
            (None, None, Some(count)) if !is_spaced => {
                let per_server = self.places(given.per_server, (0, 1), keys)?;
                self.draw(keys.count("random", count)?, per_server, keys, random)
            }
            _ => Err(Invalid::new(
                keys.0,
                "it selects endpoints in more than one way",
                "give just one of `list`, `file` and `random`, or else `first`, `count` and `stride`; a list takes no `per_server`",
            )),
        }
    }

    /// Where the network's numbers have gaps, it passes over those that no endpoint has.
    fn evenly_spaced(&self, given: &Selection, keys: Keys) -> Result<Members, Invalid> {
        let numbers = self.numbering.last().0 + 1;
        let first = keys.member("first", given.first.unwrap_or(0), "endpoint", numbers)?;
        let stride = keys.count("stride", given.stride.unwrap_or(1))?;
        let mut all = Members::evenly_spaced(first, stride, (numbers - first).div_ceil(stride));
        let place_of = |endpoint| Some(self.numbering.position(endpoint)? % self.per_server);
        let mut from_first = self.endpoints().filter(|endpoint| endpoint.0 >= first);
        let start = given.per_server.and_then(|_| from_first.next()).and_then(place_of).unwrap_or(0);
        if let Some(count) = self.places(given.per_server, (start, stride), keys)? {
            let places = Members::evenly_spaced(start, stride, count);
            let has_place =
                |&it: &EndpointId| place_of(it).is_some_and(|it| places.rank_of(EndpointId(it)).is_some());
            let chosen = self.endpoints().filter(|endpoint| endpoint.0 >= first).filter(has_place);
            all = Members::listed(chosen.collect()).expect("a network's endpoints are distinct");
        } else if self.numbering.has_gaps() {
            let present = self.endpoints().filter(|&endpoint| all.rank_of(endpoint).is_some());
            all = Members::listed(present.collect()).expect("a network's endpoints are distinct");
        }
        if all.count == 0 {
            return Err(keys.invalid(
                "first",
                "no endpoint is selected",
                "use one that `topology.file` names",
            ));
        }
        let count = keys.count("count", given.count.unwrap_or(all.count.into()))?;
        if count > all.count {
            let problem =
                format!("the selection runs past the network's last endpoint, which is {}", numbers - 1);
            return Err(keys.invalid("count", problem, format!("use {} at most", all.count)));
        }
        all.count = count;
        Ok(all)
    }

    /// `per_server`, if a server has so many places from a `start` on, a `stride` apart.
    fn places(
        &self,
        per_server: Option<u64>,
        (start, stride): (u32, u32),
        keys: Keys,
    ) -> Result<Option<u32>, Invalid> {
        let Some(wanted) = per_server else { return Ok(None) };
        let (wanted, size) = (keys.count("per_server", wanted)?, self.per_server);
        let most = (size - start).div_ceil(stride);
        if wanted > most {
            let problem = match most == size {
                true => format!("`servers.endpoints` is only {size}"),
                false => {
                    format!("a server of {size} has only {most} from place {start} on, in steps of {stride}")
                }
            };
            return Err(keys.invalid("per_server", problem, format!("use {most} at most")));
        }
        Ok(Some(wanted))
    }

    fn listed(&self, spans: Vec<Span>, keys: Keys, key: &str) -> Result<Members, Invalid> {
        if spans.is_empty() {
            return Err(keys.invalid(key, "no endpoint is selected", "list one at least"));
        }
        // A longer list repeats an endpoint too often, however long its ranges are.
        let numbers =
            spans.into_iter().flatten().take(self.numbering.count() as usize * Slots::MOST as usize + 1);
        let endpoints = numbers.map(|number| self.numbering.named(keys, key, Some(number)));
        Members::sharing(endpoints.collect::<Result<_, _>>()?, Slots::MOST).map_err(|full| {
            keys.invalid(
                key,
                format!("{full:?} is listed too often"),
                format!("give it {} ranks at most", Slots::MOST),
            )
        })
    }

    fn draw(
        &self,
        count: u32,
        per_server: Option<u32>,
        keys: Keys,
        random: &mut Random,
    ) -> Result<Members, Invalid> {
        let unit =
            if per_server.is_some() || count.is_multiple_of(self.per_server) { self.per_server } else { 1 };
        let together = per_server.unwrap_or(unit);
        if !count.is_multiple_of(together) {
            let problem = format!("{count} endpoints do not divide into {together} of each server");
            return Err(keys.invalid("random", problem, "use a multiple of `per_server`"));
        }
        let all = Vec::from_iter(self.endpoints());
        let is_free = |unit: &&[EndpointId]| unit.iter().all(|endpoint| !self.taken.contains(endpoint));
        let units = all.chunks_exact(unit as usize).map(|unit| &unit[..together as usize]);
        let units = Vec::from_iter(units.filter(is_free));
        let available = units.len() as u32 * together;
        if count > available {
            let whole = if together > 1 { " in whole servers" } else { "" };
            let problem = format!("only {available} endpoints{whole} are free of the other entries");
            return Err(keys.invalid("random", problem, "ask for fewer, or make the network larger"));
        }
        let shuffle = Shuffle::new(units.len() as u32, random);
        let drawn = (0..count / together).flat_map(|place| units[shuffle.at(place) as usize]);
        let mut drawn = Vec::from_iter(drawn.copied());
        drawn.sort_unstable();
        Ok(Members::listed(drawn).expect("a shuffle repeats nothing"))
    }

    fn endpoints(&self) -> impl Iterator<Item = EndpointId> {
        (0..self.numbering.count()).map(|position| self.numbering.nth(position))
    }
}
