//! The schemas and the reference are current, and agree with the program.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::program::Program;
use crate::{files, locate, read};

fn accepts(schema: &Path, scenario: &str) -> Result<(), String> {
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:scenario", serde_json::from_str(&read(schema)).unwrap()).unwrap();
    let compiled = compiler.compile("urn:scenario", &mut schemas).unwrap();
    let scenario: Value = toml::from_str(scenario).unwrap();
    schemas.validate(&scenario, compiled).map_err(|error| format!("{error:#}"))
}

#[test]
fn the_schemas_and_the_reference_are_current() {
    for (argument, path) in [
        ("network", "schemas/network.json"),
        ("phold", "schemas/phold.json"),
        ("--markdown", "docs/scenario-reference.md"),
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_warpsim")).args(["schema", argument]).output().unwrap();
        assert!(output.stdout == read(path).as_bytes(), "{path} is out of date: run scripts/schema");
    }
}

#[test]
fn a_validator_accepts_all_our_scenarios() {
    for path in [files("scenarios", "toml"), files("faults/loads", "toml")].concat() {
        let model = if read(&path).contains("[phold]") { "phold" } else { "network" };
        assert_eq!(accepts(format!("schemas/{model}.json").as_ref(), &read(&path)), Ok(()), "{path:?}");
    }
}

#[test]
fn each_example_names_a_schema_that_accepts_it() {
    for path in files("examples", "toml").iter().filter(|path| path.parent() == Some("examples".as_ref())) {
        let text = read(path);
        let named = text.lines().next().and_then(|line| line.strip_prefix("#:schema "));
        let schema = path.with_file_name(named.unwrap_or_else(|| panic!("{path:?} names no schema")));
        assert_eq!(accepts(&schema, &text), Ok(()), "{path:?}");
    }
}

#[test]
fn a_validator_refuses_unknown_keys_and_kinds_and_missing_units() {
    let edited =
        |from, to| accepts("schemas/network.json".as_ref(), &read("examples/torus.toml").replace(from, to));
    for (from, to) in [
        ("seed", "sead"),
        ("load =", "lode ="),
        ("local =", "near ="),
        ("\"minimal\"", "\"shortest\""),
        ("\"40ns\"", "\"40\""),
        ("\"40ns\"", "40"),
        ("\"2KiB\"", "\"2ns\""),
        ("size = \"512B\"", "size = { pdf = 'sizes.txt' }"),
        ("delay =", "# ="),
    ] {
        assert!(edited(from, to).is_err(), "{to} was accepted");
    }
    assert_eq!(edited("size = \"512B\"", "size = { cdf = 'sizes.txt' }"), Ok(()));
}

/// Every key within `schema`, as `--set` spells it. A list of tables is taken to have `entries`.
fn keys<'a>(schema: &'a Value, path: &str, entries: usize) -> Vec<(String, &'a Value)> {
    let mut found = Vec::new();
    if let Some(item) = schema.get("items") {
        found.extend((0..entries).flat_map(|entry| keys(item, &format!("{path}{entry}."), entries)));
    }
    for (name, key) in schema["properties"].as_object().into_iter().flatten() {
        found.push((format!("{path}{name}"), key));
        found.extend(keys(key, &format!("{path}{name}."), entries));
    }
    found
}

#[test]
fn every_key_is_described() {
    for file in files("schemas", "json") {
        let schema = serde_json::from_str(&read(file)).unwrap();
        keys(&schema, "", 1).iter().for_each(|(path, key)| assert!(key["description"].is_string(), "{path}"));
    }
}

#[test]
fn a_key_is_only_said_to_be_for_kinds_that_exist() {
    let schema = serde_json::from_str(&read("schemas/network.json")).unwrap();
    let all = keys(&schema, "", 1);
    for (path, key) in &all {
        let opening = key["description"].as_str().unwrap().strip_prefix("For `");
        let Some((kinds, _)) = opening.and_then(|rest| rest.split_once("`: ")) else { continue };
        let beside = format!("{}.kind", path.rsplit_once('.').unwrap().0);
        let choices = all.iter().find(|(path, _)| *path == beside).unwrap().1["oneOf"].as_array().unwrap();
        for kind in kinds.split("`, `") {
            assert!(choices.iter().any(|choice| choice["const"] == kind), "{path} is for {kind}");
        }
    }
}

#[test]
fn spelling_out_the_defaults_changes_nothing() {
    let path = "crates/warpsim/tests/fixtures/defaults.toml";
    let schema = serde_json::from_str(&read("schemas/network.json")).unwrap();
    let mut settings = String::from("--sequential --lenient");
    for (path, key) in keys(&schema, "", 3).iter().filter(|(_, key)| !key["default"].is_null()) {
        settings += &format!(" --set {path}={}", key["default"]);
    }
    assert!(settings.contains("transport.mtu"));
    let program = Program::warpsim(&locate(path));
    let (spelt_out, left_out) = (program.run(&settings), program.run("--sequential"));
    assert_eq!(spelt_out.result(), left_out.result());
    assert!(spelt_out.file("tables/time_series.parquet") == left_out.file("tables/time_series.parquet"));
}
