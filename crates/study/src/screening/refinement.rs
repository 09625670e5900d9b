//! What the finalists' packets have shown: each estimate's error, and whether the order holds.

use serde_json::json;
use warpsim_command::figures;

use crate::plan::{Finalists, Plan};
use crate::screening::ranking::{Finalist, Ranking, Refinement, fit_mean, mean};
use crate::status::Status;
use crate::summary::Row;

/// The columns of a finalist's packets begin with this.
const REFINED: &str = "refined";

/// Adds the runs of those that were `chosen`, in each tier, to a sweep's `ranking` and `rows`.
pub(crate) fn add(
    (plan, chosen): (&Plan, &Finalists),
    estimates: &[Status],
    (packets, packet_rows): (&[Status], &[Row]),
    ranking: &mut Ranking,
    rows: &mut [Row],
) {
    let merit = plan.merit.as_ref().expect("it has a ranking");
    let (mut finalists, mut fit, mut places) = (Vec::new(), Vec::new(), Vec::new());
    for design in &mut ranking.designs {
        let own = design.runs.iter().map(|run| chosen.screened.iter().position(|it| it == run));
        let Some(own) = own.collect::<Option<Vec<_>>>() else { continue };
        let figure =
            |statuses: &[Status]| mean(merit, own.iter().map(|&run| statuses[run].complete_result()));
        let (estimate, exact) = (figure(estimates), figure(packets));
        let statuses = own.iter().map(|&run| &packets[run]);
        let worst = statuses.clone().find(|it| it.complete_result().is_none()).unwrap_or(&packets[own[0]]);
        fit.extend(fit_mean(merit, statuses).map(|value| (value, finalists.len())));
        design.too_close = false;
        finalists.push(Finalist {
            label: design.label.clone(),
            values: design.values.clone(),
            price: design.price,
            screened: design.value,
            estimate,
            packets: exact,
            error: estimate
                .zip(exact)
                .map(|(estimate, exact)| estimate / exact - 1.0)
                .filter(|it| it.is_finite()),
            rank: None,
            status: worst.word().into(),
            folder: chosen.packets.points[own[0]].folder.clone(),
        });
        places.push(own);
    }
    let are_over = packets.iter().all(Status::is_final);
    fit.sort_by(|one, other| ranking.demerit(one.0).total_cmp(&ranking.demerit(other.0)));
    for (place, &(_, finalist)) in fit.iter().enumerate().filter(|_| are_over) {
        finalists[finalist].rank = Some(place + 1);
    }
    for (finalist, own) in finalists.iter().zip(places) {
        for run in own {
            let row = &mut rows[chosen.screened[run]];
            let Finalist { rank, estimate, packets: exact, error, .. } = finalist;
            let found = json!({ "rank": rank, "estimate": estimate, "packets": exact, "error": error });
            figures::flatten(REFINED, found, row);
            let exact = packet_rows[run].iter().filter(|(name, _)| !plan.keys.contains(name));
            row.extend(exact.map(|(name, value)| (format!("{REFINED}.{name}"), value.clone())));
        }
    }
    let order_changed = are_over.then(|| !fit.iter().map(|&(_, finalist)| finalist).eq(0..fit.len()));
    ranking.refinement = Some(Refinement { overrides: chosen.overrides.clone(), finalists, order_changed });
}
