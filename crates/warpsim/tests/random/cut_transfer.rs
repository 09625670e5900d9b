//! A transfer takes the same links, however many messages it is cut into.

use serde_json::json;
use warpsim_model::Bytes;

use crate::dice::Dice;
use crate::generator::has_connections;
use crate::idle::{design, pair, run};
use crate::trial::Trial;

/// Sends some packets between two endpoints of the seed's design, with routing that keeps flows together.
pub fn check(trial: &Trial) -> &'static str {
    let (dice, mut keys) = (&mut Dice::new(trial.seed, "cut transfer"), design(trial));
    let connections = keys["transport"]["connections"].as_u64().unwrap_or(1);
    keys["routing"] = json!({ "kind": "ecmp" });
    if has_connections(&keys) {
        let transport = &mut keys["transport"];
        (transport["load_balancing"], transport["connections"]) = (json!("ecmp"), json!(connections));
        // A receiver's grants are sprayed.
        if transport["congestion_control"] == "rccc" || transport["congestion_control"]["kind"] == "rccc" {
            transport["congestion_control"] = json!("nscc");
        }
    } else if !trial.seed.is_multiple_of(8) {
        return "passed over";
    }
    let mtu = keys["transport"]["mtu"].as_str().unwrap().parse::<Bytes>().unwrap().0;
    let ([from, to], size) = (pair(dice, trial.scenario.endpoints), mtu * connections * dice.number(1..=4));
    // They come all at once; and far enough apart for a connection to be idle, and to expire.
    let [whole, cut @ ..] =
        [(1, 0), (12, 0), (12, 500_000_000), (3, 50_000_000_000_u64)].map(|(messages, gap)| {
            let name = format!("cut-{messages}-{gap}");
            let lines =
                (0..messages).map(|nth| format!("{},{from},{to},{}\n", nth * gap, size * 12 / messages));
            trial.write(&format!("{name}.csv"), &String::from_iter(lines));
            keys["traffic"] = json!([{ "kind": "trace", "file": format!("{name}.csv") }]);
            let links = run(trial, &name, keys.clone()).table("links").unwrap();
            Vec::from_iter(links.values("wire_bytes").map(|bytes| bytes > 0.0))
        });
    assert!(cut.iter().all(|used| *used == whole), "a transfer takes other links when it is cut up");
    "checked"
}
