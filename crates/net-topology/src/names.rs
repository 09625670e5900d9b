//! What a designer calls the routers and endpoints.
//!
//! A [`RouterId`] counts the routers from 0, without gaps. A topology's file may number them otherwise, or name them,
//! so whatever a designer writes or reads of a router goes through here.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use foldhash::HashMap;
use warpsim_model::Invalid;

use crate::ids::{EndpointId, RouterId};
use crate::scenario::keys::Keys;
use crate::scenario::number_or_text::NumberOrText;

#[derive(Default)]
pub struct Names {
    /// The file's number for each router of a plane, ascending. It is empty if there is no file.
    numbers: Vec<u32>,
    /// By their numbers in the file.
    routers: BTreeMap<u32, String>,
    endpoints: BTreeMap<u32, String>,
    /// The numbers of the routers' names, and of the endpoints'.
    by_name: OnceLock<[HashMap<String, u32>; 2]>,
    words: OnceLock<&'static [&'static str]>,
}

impl Names {
    pub fn new(numbers: Vec<u32>, [routers, endpoints]: [BTreeMap<u32, String>; 2]) -> Self {
        Self { numbers, routers, endpoints, ..Self::default() }
    }

    fn by_name(&self) -> &[HashMap<String, u32>; 2] {
        let invert = |names: &BTreeMap<u32, String>| {
            names.iter().rev().map(|(&number, name)| (name.clone(), number)).collect()
        };
        self.by_name.get_or_init(|| [&self.routers, &self.endpoints].map(invert))
    }

    /// Each plane's numbers begin after the highest of the plane before.
    fn per_plane(&self) -> Option<u64> {
        self.numbers.last().map(|&last| u64::from(last) + 1)
    }

    /// The number that tables and scenarios have for a router.
    pub fn number(&self, router: RouterId) -> u64 {
        let Some(per_plane) = self.per_plane() else { return router.0.into() };
        let (plane, place) = (router.index() / self.numbers.len(), router.index() % self.numbers.len());
        plane as u64 * per_plane + u64::from(self.numbers[place])
    }

    /// What the file calls a router, if not by a number.
    pub fn of_router(&self, router: RouterId) -> Option<&String> {
        self.routers.get(&((self.number(router) % self.per_plane()?) as u32))
    }

    /// As in `router 3`, or `router 3 (leaf-a)`.
    pub fn router(&self, router: RouterId) -> String {
        with_name(format!("router {}", self.number(router)), self.of_router(router))
    }

    pub fn endpoint(&self, endpoint: EndpointId) -> String {
        with_name(format!("{endpoint:?}"), self.endpoints.get(&endpoint.0))
    }

    /// The one of a network's `count` routers that a key of the scenario names. A name means the one in plane 0.
    pub fn find_router(
        &self,
        keys: Keys,
        key: &str,
        given: Option<&NumberOrText>,
        count: u32,
    ) -> Result<RouterId, Invalid> {
        let given = keys.required(key, given)?;
        let unknown = |fix| keys.invalid(key, format!("there is no router {given}"), fix);
        let in_the_file = || unknown("use one that `topology.file` names");
        let number = match given {
            NumberOrText::Number(number) => *number,
            NumberOrText::Text(_) if self.routers.is_empty() => {
                return Err(unknown("give its number, without quotes"));
            }
            NumberOrText::Text(name) => u64::from(*self.by_name()[0].get(name).ok_or_else(in_the_file)?),
        };
        let Some(per_plane) = self.per_plane().filter(|&numbers| numbers > self.numbers.len() as u64) else {
            return keys.member(key, number, "router", count).map(RouterId);
        };
        let place = self.numbers.binary_search(&((number % per_plane) as u32)).map_err(|_| in_the_file())?;
        let router = number / per_plane * self.numbers.len() as u64 + place as u64;
        if router < count.into() { Ok(RouterId(router as u32)) } else { Err(in_the_file()) }
    }

    /// The number of the endpoint that a key of the scenario names. A number is passed on unchecked.
    pub fn endpoint_number(
        &self,
        keys: Keys,
        key: &str,
        given: Option<&NumberOrText>,
    ) -> Result<u64, Invalid> {
        let name = match keys.required(key, given)? {
            NumberOrText::Number(number) => return Ok(*number),
            NumberOrText::Text(name) => name,
        };
        self.by_name()[1].get(name).map(|&number| number.into()).ok_or_else(|| {
            let fix = match self.endpoints.values().next() {
                Some(first) => format!("use one that `topology.file` names, such as \"{first}\""),
                None => "give its number, without quotes".into(),
            };
            keys.invalid(key, format!("there is no endpoint {name}"), fix)
        })
    }

    /// All names, the routers' first. A table's labels last as long as the program.
    pub fn words(&self) -> &'static [&'static str] {
        let names = self.routers.values().chain(self.endpoints.values());
        self.words.get_or_init(|| Vec::from_iter(names.map(|name| &*name.clone().leak())).leak())
    }

    /// For each of the [words](Self::words): whether it is an endpoint's, and the numbers that it has in so many planes.
    pub fn owners(&self, planes: u32) -> impl Iterator<Item = (bool, impl Iterator<Item = u64>)> {
        let step = self.per_plane().unwrap_or(0);
        let numbers = move |&first: &u32, planes| {
            (0..u64::from(planes)).map(move |plane| plane * step + u64::from(first))
        };
        let routers = self.routers.keys().map(move |first| (false, numbers(first, planes)));
        routers.chain(self.endpoints.keys().map(move |first| (true, numbers(first, 1))))
    }
}

fn with_name(numbered: String, name: Option<&String>) -> String {
    name.map_or(numbered.clone(), |name| format!("{numbered} ({name})"))
}
