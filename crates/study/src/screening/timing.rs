//! What a sweep's estimates will cost. That depends on how their flows meet, which no formula knows, so some are timed.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::candidates::STACK;
use crate::point::{Point, sample};
use crate::scenario::{ModelKind, Scenario};
use crate::scheduler;

const SAMPLE: usize = 16;
const MOST_THREADS: usize = 8;
/// None is begun after the first, or waited for after the second.
const PATIENCE: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(12)];

/// The mean of some estimates.
pub(crate) struct Timing {
    pub core_s: f64,
    pub count: usize,
    /// Whether some were still going on, so that it is too low.
    pub is_cut_short: bool,
}

/// It may leave threads at work, so the process should end soon after.
pub(crate) fn time_estimates(points: &[&Point], models: &[ModelKind]) -> Option<Timing> {
    let jobs = Arc::new(Mutex::new(Vec::from_iter(sample(points, SAMPLE).map(|point| point.job.clone()))));
    let ((sender, reports), began) = (mpsc::channel(), Instant::now());
    for thread in 0..scheduler::cores().min(MOST_THREADS) {
        let (jobs, sender, models) = (jobs.clone(), sender.clone(), models.to_vec());
        // It reports as it begins one, and with its time as it ends it.
        let work = move || {
            while let Some(job) =
                jobs.lock().ok().and_then(|mut jobs| jobs.pop()).filter(|_| began.elapsed() < PATIENCE[0])
            {
                let before = own_core_s();
                _ = sender.send((thread, None));
                _ = Scenario::of_job(job, &models).and_then(|scenario| scenario.estimate());
                _ = sender.send((thread, Some(own_core_s() - before)));
            }
        };
        _ = thread::Builder::new().stack_size(STACK).spawn(work);
    }
    drop(sender);
    let (mut times, mut under_way) = (Vec::new(), [None; MOST_THREADS]);
    while let Ok((thread, core_s)) = reports.recv_timeout(PATIENCE[1].saturating_sub(began.elapsed())) {
        under_way[thread] = core_s.is_none().then(Instant::now);
        times.extend(core_s);
    }
    times.extend(under_way.iter().flatten().map(|since| since.elapsed().as_secs_f64()));
    let (count, is_cut_short) = (times.len(), under_way.iter().any(Option::is_some));
    (count > 0).then(|| Timing { core_s: times.iter().sum::<f64>() / count as f64, count, is_cut_short })
}

fn own_core_s() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
