//! The network model's tables, boiled down to what its charts show.

mod defaults;
mod endpoints;
mod figures;
mod floor_plan;
mod heat_map;
mod latency;
mod links;
mod names;
mod probes;
mod series;
mod sizes;
mod timeline;
mod timetable;

use std::path::Path;

use serde::Serialize;

pub use self::defaults::defaults;
use self::defaults::given_or_default;
use crate::Unreadable;
use crate::table::Table;

pub const MODEL: &str = "network";

/// The cells of each heat map and the points of each time series: for three runs or fewer, and the
/// least that more runs are cut down to.
const CELLS: [usize; 2] = [16_384, 512];
const POINTS: [usize; 2] = [1000, 100];

#[derive(Serialize)]
pub struct Charts {
    routing: String,
    timetable: timetable::Timetable,
    #[serde(flatten)]
    drawn: Option<Drawn>,
}

/// What is drawn from the tables.
#[derive(Serialize)]
struct Drawn {
    latency: Vec<latency::Distribution>,
    series: series::Series,
    probes: Vec<probes::Probe>,
    sizes: Vec<sizes::SizeClass>,
    timelines: Vec<timeline::Timeline>,
    links: links::Charts,
    endpoints: endpoints::Slowest,
    names: names::Names,
}

impl Charts {
    /// It reads the tables only of one of so many runs that a page has `in_full`.
    pub fn read(
        folder: &Path,
        scenario: &toml::Value,
        result: &serde_json::Value,
        in_full: Option<usize>,
    ) -> Result<Self, Unreadable> {
        Ok(Self {
            routing: given_or_default(scenario, "routing", "kind"),
            timetable: timetable::Timetable::new(scenario, result),
            drawn: in_full.map(|run_count| Drawn::read(folder, scenario, run_count)).transpose()?,
        })
    }
}

impl Drawn {
    fn read(folder: &Path, scenario: &toml::Value, run_count: usize) -> Result<Self, Unreadable> {
        let table = |name| Table::open(folder, name);
        let share = |[most, least]: [usize; 2]| (3 * most / run_count).clamp(least, most);
        let links = links::read(&table("links")?, &table("outages")?)?;
        let links = links::Charts::new(&links, scenario.get("topology"), share(CELLS));
        let endpoints = endpoints::read(&table("endpoints")?)?;
        let sample_every = given_or_default(scenario, "output", "sample_every");
        let series = series::read(&table("time_series")?, sample_every, share(POINTS))?;
        Ok(Self {
            latency: latency::read(&table("latency")?)?,
            probes: probes::read(&table("probes")?, scenario, series.end_ps(), share(POINTS))?,
            series,
            sizes: sizes::read(&table("messages")?)?,
            timelines: timeline::read(&table("timeline")?, share(POINTS))?,
            names: names::read(&table("names")?, &links.endpoints().chain(endpoints.numbers()).collect())?,
            links,
            endpoints,
        })
    }
}
