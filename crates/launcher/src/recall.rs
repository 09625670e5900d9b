//! Putting a [`Query::Recall`] to places that the run has had, by each login that may lead to them.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::RunId;
use warpsim_cluster::LauncherId;
use warpsim_recovery::HostId;

use super::fleet::Fleet;
use super::forwarding::ForwardingNote;
use super::logins::Logins;
use super::place::{Place, Places};
use super::protocol::{Query, encode};
use super::starts::StartNumber;

/// The start of the run that asks.
#[derive(Clone)]
pub(super) struct Asker {
    pub fleet: Fleet,
    /// The [name](warpsim_cluster::saved_name) of the run's checkpoints' folders.
    pub name: String,
    pub number: StartNumber,
    /// The id that its folder came with, if that is a copy.
    pub copy_of: Option<RunId>,
}

/// One login, with the places that it may lead to. Its number among the routes stands for a host's.
pub(super) struct Route {
    pub to: Place,
    pub places: Places,
}

impl Asker {
    /// A place's own login may have stopped working, and this launch's may lead elsewhere, so both are tried. A place with none
    /// of its own is tried by those of all that are `known`.
    pub fn routes(&self, places: &Places, known: &Places) -> Vec<Route> {
        let templates = BTreeSet::from_iter(known.iter().filter_map(|place| place.template.as_deref()));
        let mut routes = BTreeMap::<_, Places>::new();
        for place in places {
            let former = place.template.as_deref().map_or(templates.clone(), |own| [own].into());
            let former = former.into_iter().map(|template| place.by(Some(template)));
            for to in former.chain(self.fleet.route_to(place)) {
                routes.entry(to).or_default().insert(place.clone());
            }
        }
        routes.into_iter().map(|(to, places)| Route { to, places }).collect()
    }

    /// Logs in by all these routes, each of which is left the `note`. A copy only reads at a path where its original still is.
    /// Elsewhere it takes the original's place, since a move to another disk makes a copy too.
    pub fn log_in<'a>(&'a self, routes: &'a [Route], note: ForwardingNote) -> Logins<'a> {
        let query = |out: &std::path::Path| {
            let has_original =
                self.copy_of.is_some() && LauncherId::read(out).map(|id| id.run) == self.copy_of;
            encode(&Query::Recall {
                out: out.into(),
                name: self.name.clone(),
                by: self.number,
                heir_of: self.copy_of.filter(|_| !has_original),
                note: if has_original {
                    ForwardingNote::to(&Places::new(), note.after)
                } else {
                    note.clone()
                },
            })
        };
        let mut queries = BTreeMap::<_, std::sync::Arc<str>>::new();
        for Route { to, .. } in routes {
            queries.entry(&to.out).or_insert_with(|| query(&to.out).into());
        }
        Logins::open(routes.len(), move |route: HostId, is_for_shell| {
            let to = &routes[route.index()].to;
            (self.fleet.program_at(to, is_for_shell), queries[&to.out].clone())
        })
    }
}
