//! Other ways to write the same scenario change nothing, on small random fabrics.

use serde_json::Value;
use toml::Table;
use warpsim_model::FromScenario;
use warpsim_network::Network;

use crate::laws::{Fabric, check, deliveries};
use crate::study::Study;

/// Adds each key that has a default in the `schema`, unless its description says that it is for other kinds.
fn write_defaults(table: &mut Table, schema: &Value) {
    let mut forms = schema["anyOf"].as_array().into_iter().flatten().chain([schema]);
    let Some(keys) = forms.find_map(|form| form["properties"].as_object()) else { return };
    let kind = table.get("kind").and_then(|it| it.as_str()).or_else(|| keys.get("kind")?["default"].as_str());
    let kind = format!("`{}`", kind.unwrap_or_default());
    for (key, schema) in keys {
        let kinds = schema["description"].as_str().and_then(|it| it.strip_prefix("For ")?.split_once(':'));
        match table.get_mut(key) {
            Some(toml::Value::Table(inner)) => write_defaults(inner, schema),
            Some(toml::Value::Array(entries)) => {
                for entry in entries.iter_mut().filter_map(toml::Value::as_table_mut) {
                    write_defaults(entry, &schema["items"]);
                }
            }
            Some(_) => {}
            None if kinds.is_some_and(|(kinds, _)| !kinds.contains(&kind)) => {}
            None if !schema["default"].is_null() => {
                table.insert(key.clone(), toml::Value::try_from(&schema["default"]).unwrap());
            }
            None if schema["properties"].is_object() && schema["required"].is_null() => {
                let mut inner = Table::new();
                write_defaults(&mut inner, schema);
                table.extend((!inner.is_empty()).then(|| (key.clone(), inner.into())));
            }
            None => {}
        }
    }
}

#[test]
fn defaults_that_are_written_out_change_nothing() {
    let schema = Network::schema().unwrap().to_value();
    check(|fabric| {
        let entries = [fabric.any_entry(), fabric.any_entry()].join(" }, { ");
        let short = fabric.study.traffic(&entries);
        let mut long: Table = short.to_string().parse().unwrap();
        if let Some(control) = long["transport"].get_mut("congestion_control") {
            *control = Table::from_iter([("kind".into(), control.clone())]).into();
        }
        write_defaults(&mut long, &schema);
        assert!(long["transport"].get("mtu").is_some() && long["traffic"][0].get("class").is_some());
        let [short, long] = [short, Study::whole(&long.to_string())].map(|it| it.file(&fabric.wiring).run());
        (short != long).then(|| format!("the defaults change {entries}"))
    });
}

/// Each is a first number and a step. So the numbers keep their order, which is that of the ranks.
const NUMBERINGS: [(u64, u64); 4] = [(1, 1), (100, 1), (0, 10), (3, 7)];

fn change_by_renumbering(fabric: &mut Fabric, endpoints: &[(u64, u64)]) -> Option<String> {
    let (routers, endpoints) = (fabric.pick(&NUMBERINGS), fabric.pick(endpoints));
    let renumber = |(first, step): (u64, u64), number: &str| first + step * number.parse::<u64>().unwrap();
    let kind = fabric.pick(&[
        "kind = 'incast', to = [#], arrivals = 'together', messages = 2",
        "kind = 'uniform', load = 0.5, messages = 3",
        "kind = 'permutation', load = 0.5, messages = 3",
        "kind = 'allreduce'",
        "kind = 'alltoall'",
        "kind = 'allreduce', algorithm = 'in-network'",
    ]);
    let entry = format!("{kind}, {}", fabric.size());
    let before = deliveries(&fabric.run("", &[entry.replace('#', "0")]));
    let cells = fabric.wiring.split_inclusive([',', '\n']).map(|cell| match cell.trim_end_matches(',') {
        name if name.starts_with('e') => format!("e{},", renumber(endpoints, &name[1..])),
        name if name.parse::<u64>().is_ok() => format!("{},", renumber(routers, name)),
        _ => cell.to_owned(),
    });
    fabric.wiring = cells.collect();
    let (first, step) = endpoints;
    let after = deliveries(&fabric.run("", &[entry.replace('#', &first.to_string())]));
    let expected = before.iter().map(|&[time, from, to]| [time, first + step * from, first + step * to]);
    (!expected.eq(after)).then(|| format!("routers {routers:?} and endpoints {endpoints:?} change {entry}"))
}

#[test]
fn renumbering_a_files_routers_changes_nothing() {
    check(|fabric| change_by_renumbering(fabric, &[(0, 1)]));
}

#[test]
fn renumbering_a_files_endpoints_changes_nothing_where_each_pair_has_one_path() {
    check(|fabric| {
        fabric.wiring = fabric.wiring.split_inclusive('\n').filter(|row| !row.starts_with("3,0,")).collect();
        fabric.study = fabric.study.with("topology.planes = 1");
        change_by_renumbering(fabric, &NUMBERINGS)
    });
}

#[test]
fn renumbering_a_files_endpoints_draws_no_other_paths() {
    check(|fabric| change_by_renumbering(fabric, &NUMBERINGS));
}
