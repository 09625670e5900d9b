//! The figures whose meaning has changed from one release to another.

use serde_json::Value;

/// A figure, the first version of the network model in which it means what it does today, and what it was before.
const CHANGES: [(&str, u64, &str); 4] = [
    ("exposed_communication_ps", 35, "includes a pipeline's bubble"),
    ("iteration_time_ps", 35, "leaves out the `compute` after a collective's last iteration"),
    ("mean_hops", 36, "is of the whole run, and not of the measuring window"),
    ("bus_bandwidth_bps", 36, "goes by each rank's own wait, even in a collective that has a root"),
];

/// Gives the results of two versions of a model the same names for the same figures, and says what else to bear in mind.
pub fn reconcile(mut results: [&mut Value; 2]) -> Vec<String> {
    // The first release did not note its version.
    let version = |result: &Value| result["model_version"].as_u64().unwrap_or(0);
    results.sort_by_key(|result| version(result));
    let [older, newer] = results;
    let versions = version(older) + 1..=version(newer);
    if versions.is_empty() {
        return Vec::new();
    }
    let text = older.to_string();
    let changes = CHANGES.iter().filter(|(name, since, _)| versions.contains(since) && text.contains(name));
    let notes = changes.map(|(name, _, meaning)| format!("In the earlier one, `{name}` {meaning}."));
    let opening = "The two runs are of different releases, whose models differ.".to_owned();
    let notes = [opening].into_iter().chain(notes).collect();
    if versions.contains(&35) {
        for result in [older, newer] {
            let jobs = result.pointer_mut("/network/traffic").and_then(Value::as_array_mut);
            jobs.into_iter().flatten().for_each(in_common_terms);
        }
    }
    notes
}

/// Before version 35, a job had one figure for its bubble and its exposed communication, and `collectives` was a count.
fn in_common_terms(job: &mut Value) {
    let Some(job) = job.as_object_mut() else { return };
    if let Some(exposed) = job.remove("exposed_communication_ps") {
        let bubble = job.remove("bubble_ps").and_then(|it| it.as_u64()).unwrap_or(0);
        let both = exposed.as_u64().map(|exposed| exposed + bubble);
        job.insert("exposed_communication_and_bubble_ps".into(), both.into());
    }
    if let Some(count) = job.get("collectives").filter(|it| it.is_number()).cloned() {
        job.remove("collectives");
        job.insert("collective_count".into(), count);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn exposed_communication_is_compared_with_the_bubble_that_it_once_included() {
        let result = |version: u32, job| json!({ "model_version": version, "network": { "traffic": [job] } });
        let mut old = result(32, json!({ "exposed_communication_ps": 100, "collectives": 3 }));
        let new =
            result(35, json!({ "exposed_communication_ps": 60, "bubble_ps": 47, "collective_count": 3 }));
        let (mut one, mut other) = (new.clone(), new.clone());
        assert!(reconcile([&mut one, &mut other]).is_empty() && one == new);
        assert!(reconcile([&mut one, &mut old])[1].contains("bubble"));
        let job = |sum| json!({ "exposed_communication_and_bubble_ps": sum, "collective_count": 3 });
        assert_eq!([old, one], [result(32, job(100)), result(35, job(107))]);
    }
}
