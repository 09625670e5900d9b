//! Watching a run does not change it.

use serde_json::json;

use crate::trial::Trial;

pub const LABEL: &str = "the same without its probes";

pub fn check(trial: &Trial) -> String {
    let mut keys = trial.scenario.keys.clone();
    if keys["output"].as_object_mut().unwrap().remove("probes").is_none() {
        return "has no probes".into();
    }
    keys["output"]["records"] = json!([]);
    trial.write_variant("unwatched", &keys);
    let [watched, unwatched] = ["scenario", "unwatched"].map(|name| trial.run_reference(name));
    assert_eq!(watched.status, unwatched.status, "{}", watched.stderr);
    let [watched, unwatched] =
        [watched, unwatched].map(|run| Some(run.json("result.json")?["network"].take()));
    assert_eq!(watched, unwatched);
    LABEL.into()
}
