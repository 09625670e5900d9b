//! What all `[[traffic]]` entries have, whatever their kind: a name, a start and endpoints.
//!
//! These are settled for all entries before any is built, since a random selection avoids the others.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Inputs, Invalid, LpId, Random, Time};

use super::members::Members;
use super::selection::{Pool, Selection};
use super::slots::Slots;
pub use crate::layout::numbering::Numbering;
use crate::scenario::keys::Keys;

/// The first of the seed's streams from which endpoints, rankings and partners are drawn.
const STREAMS: u64 = 2 << 32;

/// The keys that every kind of traffic has.
#[derive(Deserialize, JsonSchema)]
pub struct EntryKeys {
    /// What results, tables and charts call it. Default: none.
    name: Option<String>,
    /// The `name` of an earlier entry. At each endpoint, this one begins when that has finished there. Inference, and a
    /// stream with a `duration`, can't follow another entry. Default: none.
    after: Option<String>,
    /// When it begins, or with `after` the pause before it does. Default: `"0ns"`.
    #[serde(default)]
    start: Time,
    /// The endpoints that take part; all of them, if this is left out.
    #[serde(default)]
    endpoints: Selection,
    /// So many consecutive ranks of a collective, a halo, a sweep or a trace share each of `endpoints`. Chakra's and
    /// SimAI's traces can't. Default: `1`.
    ranks_per_endpoint: Option<u64>,
    /// Its priority class, from 0 to 7. A higher one goes first, and has queues and buffers of its own. Default: `0`.
    #[serde(default)]
    pub class: u64,
    /// With any number here, what the entry draws before it begins (its endpoints, partners and first gaps) comes from
    /// random numbers of its own, which the scenario's `seed` still varies. Adding it then leaves earlier traffic as it
    /// was, so that `--from` can start late. Default: none.
    seed: Option<u64>,
}

/// The keys with which an `rpc` or `inference` entry selects more endpoints.
#[derive(Deserialize, JsonSchema)]
pub struct ServerKeys {
    servers: Option<Selection>,
    prefill: Option<Selection>,
    decode: Option<Selection>,
}

pub struct Entry {
    pub name: Option<String>,
    pub(super) start: Time,
    pub(super) members: Members,
    pub(super) is_counted: bool,
    pub(super) after: Option<usize>,
    /// The key to blame if an endpoint has several ranks.
    pub(super) sharing_key: String,
    pub(super) random: Random,
    /// See [`Scope::seed`](super::Scope::seed).
    pub(super) seed: Option<u64>,
}

/// Checks the entries' common keys, and the `servers` of those that have any. The pool that it returns knows which endpoints they have taken.
pub fn settle<'a>(
    given: &[EntryKeys],
    servers: &[(usize, ServerKeys)],
    seed: u64,
    (numbering, per_server): (&'a Numbering, u32),
    inputs: &mut dyn Inputs,
) -> Result<(Vec<Entry>, Pool<'a>), Invalid> {
    if given.len() > u16::MAX.into() {
        let key = format!("traffic.{}.kind", u16::MAX);
        return Err(Invalid::new(key, "there are too many entries", format!("use {} at most", u16::MAX)));
    }
    let mut order = Vec::from_iter(0..given.len());
    order.sort_by_key(|&number| given[number].endpoints.is_random());
    let (mut pool, mut entries) = (Pool::new(numbering, per_server), Vec::new());
    for (number, ServerKeys { servers, prefill, decode }) in servers {
        for (key, given) in [("servers", servers), ("prefill", prefill), ("decode", decode)] {
            let Some(fixed) = given.as_ref().filter(|given| !given.is_random()) else { continue };
            let path = format!("traffic.{number}.{key}");
            pool.take(&pool.select(fixed, Keys(&path), &mut Random::new(seed, 0), inputs)?);
        }
    }
    for number in order {
        let (EntryKeys { name, start, endpoints, .. }, path) = (&given[number], format!("traffic.{number}"));
        if let Some(name) = name {
            check_name(name, &given[..number], Keys(&path))?;
        }
        let own_seed = given[number].seed.map(|own| Random::new(seed, own).bits());
        let mut random = Random::new(own_seed.unwrap_or(seed), STREAMS + number as u64);
        let members = pool.select(endpoints, Keys(&format!("{path}.endpoints")), &mut random, inputs)?;
        pool.take(&members);
        let sharing_key = match members.slots().are_several() {
            true => format!("endpoints.{}", endpoints.listing_key()),
            false => "ranks_per_endpoint".into(),
        };
        let members = repeated(members, given[number].ranks_per_endpoint, Keys(&path))?;
        let after = given[number]
            .after
            .as_ref()
            .map(|name| named(name, &given[..number], Keys(&path)))
            .transpose()?;
        let start = Keys(&path).delay("start", *start)?;
        entries.push((
            number,
            Entry {
                name: name.clone(),
                start,
                members,
                is_counted: endpoints.is_counted(),
                after,
                sharing_key,
                random,
                seed: own_seed,
            },
        ));
    }
    entries.sort_by_key(|&(number, _)| number);
    Ok((entries.into_iter().map(|(_, entry)| entry).collect(), pool))
}

/// With so many ranks in place of each.
fn repeated(members: Members, each: Option<u64>, keys: Keys) -> Result<Members, Invalid> {
    const KEY: &str = "ranks_per_endpoint";
    let Some(each) = each.filter(|&each| each != 1) else { return Ok(members) };
    let each = keys.within(KEY, each, 1..=Slots::MOST.min(LpId::LIMIT / members.count).into())? as usize;
    let ranks = members.iter().flat_map(|endpoint| std::iter::repeat_n(endpoint, each));
    Members::sharing(ranks.collect(), Slots::MOST).map_err(|full| {
        keys.invalid(KEY, format!("{full:?} would have over {} ranks", Slots::MOST), "list it once")
    })
}

/// The number of the entry that `after` names.
fn named(name: &str, earlier: &[EntryKeys], keys: Keys) -> Result<usize, Invalid> {
    earlier.iter().position(|other| other.name.as_deref() == Some(name)).ok_or_else(|| {
        let latest = earlier.iter().rev().find_map(|other| other.name.as_ref());
        let example = latest.map_or(String::new(), |name| format!(", such as \"{name}\""));
        keys.invalid(
            "after",
            format!("no earlier entry is called \"{name}\""),
            format!("give the `name` of one above it{example}"),
        )
    })
}

fn check_name(name: &str, earlier: &[EntryKeys], keys: Keys) -> Result<(), Invalid> {
    if name.trim().is_empty() || name.contains(char::is_control) {
        return Err(keys.invalid("name", "a name is some text on one line", "write one such as \"llama\""));
    }
    if name.parse::<usize>().is_ok() {
        let problem =
            format!("`traffic.{name}` could not mean this entry, since a number in a path is a position");
        return Err(keys.invalid("name", problem, format!("write one such as \"job-{name}\"")));
    }
    match earlier.iter().position(|other| other.name.as_deref() == Some(name)) {
        Some(other) => {
            Err(keys.invalid("name", format!("traffic.{other} is called \"{name}\" too"), "use another name"))
        }
        None => Ok(()),
    }
}
