//! Puts the style, the scripts and the data into one HTML file.

use serde::Serialize;

const TEMPLATE: &str = include_str!("../web/page.html");
const STYLE: &str = include_str!("../web/style.css");
const PLOTLY: [&str; 4] = [
    "/*",
    include_str!("../web/vendor/LICENSE"),
    "*/",
    include_str!("../web/vendor/plotly-cartesian-4.1.1.min.js"),
];

/// They share one scope. Each uses only those above it.
const SCRIPTS: &[&str] = &[
    include_str!("../web/format.js"),
    include_str!("../web/elements.js"),
    include_str!("../web/charts.js"),
    include_str!("../web/designs.js"),
    include_str!("../web/outcome.js"),
    include_str!("../web/sweep.js"),
    include_str!("../web/search.js"),
    include_str!("../web/execution.js"),
    include_str!("../web/any-model.js"),
    include_str!("../web/network/latency.js"),
    include_str!("../web/network/throughput.js"),
    include_str!("../web/network/congestion.js"),
    include_str!("../web/network/probes.js"),
    include_str!("../web/network/sizes.js"),
    include_str!("../web/network/steps.js"),
    include_str!("../web/network/jobs.js"),
    include_str!("../web/network/links.js"),
    include_str!("../web/network/link-errors.js"),
    include_str!("../web/network/rankings.js"),
    include_str!("../web/network/verdict.js"),
    include_str!("../web/network/merit.js"),
    include_str!("../web/network/comparison.js"),
    include_str!("../web/network/answer.js"),
    include_str!("../web/network/estimate.js"),
    include_str!("../web/network/view.js"),
    include_str!("../web/main.js"),
];

/// Input reaches the page only as JSON in which no `<` is left to end its element. It goes in
/// last, so that nothing in it can be taken for a placeholder.
pub fn assemble(study: &impl Serialize) -> String {
    let data = serde_json::to_string(study).expect("all keys are strings").replace('<', "\\u003c");
    TEMPLATE
        .replacen("/* style */", STYLE, 1)
        .replacen("/* scripts */", &SCRIPTS.join("\n"), 1)
        .replacen("/* plotly */", &PLOTLY.join("\n"), 1)
        .replacen("/* data */", &data, 1)
}
