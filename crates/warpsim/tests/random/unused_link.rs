//! A link that no packet takes changes nothing, however long it is.

use serde_json::json;

use crate::dice::Dice;
use crate::idle::{design, run};
use crate::trial::Trial;

/// Floods two switches of the seed's design, from which a link that is short or long leads to another site.
pub fn check(trial: &Trial) {
    let (dice, mut keys) = (&mut Dice::new(trial.seed, "unused link"), design(trial));
    // Those send packets by way of any router.
    if ["valiant", "ugal", "progressive"].iter().any(|&kind| keys["routing"]["kind"] == kind) {
        keys["routing"] = json!({ "kind": "minimal" });
    }
    // Timers are left to their defaults too.
    if keys["router"]["kind"] == "ethernet" {
        keys["transport"]["retransmit_after"] = json!(null);
    }
    let (busy, size) = (dice.number(3..=12), format!("{}B", dice.number(1..=100_000)));
    keys["traffic"] = json!([
        { "kind": "incast", "endpoints": { "first": 1, "count": busy - 1 }, "to": [0], "arrivals": "together", "messages": 2, "size": size },
        { "kind": "uniform", "endpoints": { "count": busy }, "load": 0.3, "messages": 10, "size": "3000B" },
    ]);
    let mut site = format!("0,1,{}\n1,2,900ns\n", dice.time(10..=800));
    site.extend((0..busy).map(|endpoint| format!("{},e{endpoint},{}\n", endpoint % 2, dice.time(10..=400))));
    let long = dice.pick(&["2us", "50us", "500us", "20ms"]);
    let [near, far @ ..] = [["900ns"; 2], [long, "900ns"], ["900ns", long]].map(|[between, to_endpoint]| {
        let name = format!("site-{between}-{to_endpoint}");
        let wiring = format!("{site}2,3,{between}\n3,4,900ns\n4,e{busy},{to_endpoint}\n");
        trial.write(&format!("{name}.csv"), &wiring);
        keys["topology"] =
            json!({ "kind": "graph", "file": format!("{name}.csv"), "planes": keys["topology"]["planes"] });
        // A buffer of a given size must have room for the link's headroom, and the default one adds it.
        if keys["router"]["pfc"] == true || keys["transport"]["kind"] == "roce" {
            keys["router"]["shared_buffer"] = json!(null);
            for entry in keys["router"]["overrides"].as_array_mut().into_iter().flatten() {
                (entry["shared_buffer"], entry["dynamic_threshold"]) = (json!(null), json!(null));
            }
        }
        let run = run(trial, &name, keys.clone());
        let (messages, result) = (run.table("messages").unwrap(), run.json("result.json").unwrap());
        (messages.column("delivered_ps").to_vec(), result["network"]["packets"].clone())
    });
    assert!(far.iter().all(|far| *far == near), "a link of {long} that no packet takes changes the result");
}
