//! A histogram of latencies, as the result and the terminal show it.

use serde_json::{Value, json};
use warpsim_model::Histogram;

use crate::rounding::roughly;

pub fn distribution(latency: &Histogram) -> Value {
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| latency.quantile(share));
    let mut figures = json!({ "min": latency.min(), "mean": latency.mean(), "p50": p50, "p99": p99, "p999": p999, "max": latency.max() });
    // A zero would be taken for a measurement, and averaged with those of other seeds.
    if latency.count() == 0 {
        figures.as_object_mut().into_iter().flatten().for_each(|(_, figure)| *figure = Value::Null);
    }
    figures
}

pub fn spread(latency: &Histogram) -> String {
    if latency.count() == 0 {
        return "none measured".into();
    }
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| roughly(latency.quantile(share) as f64));
    let max = roughly(latency.max() as f64);
    format!("mean {}, p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}", roughly(latency.mean()))
}
