//! The fault model, which decides how long each request takes and whether it fails. `front` carries the decision out.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const READ_MEDIAN_SECONDS: f64 = 0.05;
const OTHER_MEDIAN_SECONDS: f64 = 0.08;
const SIGMA: f64 = 0.35;
/// How much of a quiet spell's allowance may be used at once.
const BURST_SECONDS: f64 = 0.25;

/// `PUT /_emulator/faults` overrides any of these. Rates are fractions of requests, from 0 to 1.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultModel {
    /// Multiplies every wait for a first byte.
    pub latency_factor: f64,
    /// Every request is answered `503 ServiceUnavailable`.
    pub outage: bool,
    /// These requests take 0.2 to 1 s longer.
    pub slow_rate: f64,
    /// These requests take 2 to 10 s longer.
    pub very_slow_rate: f64,
    pub download_bytes_per_second: f64,
    pub upload_bytes_per_second: f64,
    pub reads_per_second: f64,
    pub writes_per_second: f64,
    pub error_rate: f64,
    pub cut_body_rate: f64,
    pub lost_reply_rate: f64,
}

impl Default for FaultModel {
    fn default() -> Self {
        Self {
            latency_factor: 1.0,
            outage: false,
            slow_rate: 0.005,
            very_slow_rate: 0.0005,
            download_bytes_per_second: 85e6,
            upload_bytes_per_second: 45e6,
            reads_per_second: 5500.0,
            writes_per_second: 3500.0,
            error_rate: 0.001,
            cut_body_rate: 0.0001,
            lost_reply_rate: 0.0001,
        }
    }
}

impl FaultModel {
    /// No latency, limits or errors.
    pub fn none() -> Self {
        Self {
            latency_factor: 0.0,
            outage: false,
            slow_rate: 0.0,
            very_slow_rate: 0.0,
            download_bytes_per_second: 1e15,
            upload_bytes_per_second: 1e15,
            reads_per_second: 1e15,
            writes_per_second: 1e15,
            error_rate: 0.0,
            cut_body_rate: 0.0,
            lost_reply_rate: 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verb {
    Get,
    List,
    Put,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disposition {
    Served,
    Outage,
    Throttled,
    Failed,
    CutShort,
    ReplyLost,
}

/// What is done to one request.
#[derive(Debug, PartialEq)]
pub(crate) struct Treatment {
    pub outcome: Disposition,
    pub latency: Duration,
    /// The speed at which its body is uploaded or downloaded.
    pub bytes_per_second: f64,
}

/// Draws the treatment of each request from the fault model.
pub(crate) struct Injector {
    usual: FaultModel,
    present: FaultModel,
    random: StdRng,
    reads: TokenBucket,
    writes: TokenBucket,
    /// How many machines share the throttle.
    machines: f64,
}

impl Injector {
    pub fn new(usual: FaultModel, seed: u64, machines: usize) -> Self {
        let (reads, writes) = (TokenBucket::full(), TokenBucket::full());
        Self {
            present: usual.clone(),
            usual,
            random: StdRng::seed_from_u64(seed),
            reads,
            writes,
            machines: machines as f64,
        }
    }

    pub fn present(&self) -> &FaultModel {
        &self.present
    }

    /// Returns to the usual model, and then overrides the fields that this JSON object has.
    pub fn set_faults(&mut self, json: &[u8]) -> serde_json::Result<()> {
        let mut model = serde_json::to_value(&self.usual)?;
        for (name, value) in serde_json::from_slice::<serde_json::Map<_, _>>(json)? {
            model[name] = value;
        }
        self.present = serde_json::from_value(model)?;
        Ok(())
    }

    pub fn draw(&mut self, verb: Verb) -> Treatment {
        let model = &self.present;
        // Every request draws the same count of numbers, so that a fault or the throttle does not change the treatments of later ones.
        let normal: f64 = self.random.sample(StandardNormal);
        let [slowness, extra, failure]: [f64; 3] = self.random.random();

        let median = if verb == Verb::Get { READ_MEDIAN_SECONDS } else { OTHER_MEDIAN_SECONDS };
        let extra = match slowness {
            draw if draw < model.very_slow_rate => 2.0 + 8.0 * extra,
            draw if draw < model.very_slow_rate + model.slow_rate => 0.2 + 0.8 * extra,
            _ => 0.0,
        };
        let seconds = (median * (SIGMA * normal).exp() + extra) * model.latency_factor;

        let (allowance, per_second, bytes_per_second) = match verb {
            Verb::Get | Verb::List => (&mut self.reads, model.reads_per_second, model.download_bytes_per_second),
            Verb::Put | Verb::Delete => (&mut self.writes, model.writes_per_second, model.upload_bytes_per_second),
        };
        let outcome = match verb {
            _ if model.outage => Disposition::Outage,
            _ if !allowance.take(per_second / self.machines) => Disposition::Throttled,
            _ if failure < model.error_rate => Disposition::Failed,
            Verb::Get if failure < model.error_rate + model.cut_body_rate => Disposition::CutShort,
            Verb::Put if failure < model.error_rate + model.lost_reply_rate => Disposition::ReplyLost,
            _ => Disposition::Served,
        };
        let refused = matches!(outcome, Disposition::Outage | Disposition::Throttled);
        let latency = Duration::from_secs_f64(if refused { 0.0 } else { seconds.clamp(0.0, 3600.0) });
        Treatment { outcome, latency, bytes_per_second: bytes_per_second.max(1.0) }
    }
}

struct TokenBucket {
    requests: f64,
    as_of: Instant,
}

impl TokenBucket {
    fn full() -> Self {
        Self { requests: f64::MAX, as_of: Instant::now() }
    }

    fn take(&mut self, per_second: f64) -> bool {
        let now = Instant::now();
        let earned = (now - self.as_of).as_secs_f64() * per_second;
        self.requests = (self.requests + earned).min((per_second * BURST_SECONDS).ceil());
        self.as_of = now;
        let allowed = self.requests >= 1.0;
        self.requests -= f64::from(allowed);
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests at an even pace, on Tokio's paused clock.
    async fn draw(seed: u64, verb: Verb, per_millisecond: usize, seconds: usize) -> Vec<Treatment> {
        let (mut injector, mut treatments) = (Injector::new(FaultModel::default(), seed, 1), Vec::new());
        for _ in 0..seconds * 1000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            treatments.extend((0..per_millisecond).map(|_| injector.draw(verb)));
        }
        treatments
    }

    fn count(treatments: &[Treatment], outcome: Disposition) -> usize {
        treatments.iter().filter(|treatment| treatment.outcome == outcome).count()
    }

    #[tokio::test(start_paused = true)]
    async fn the_defaults_are_as_documented() {
        for (verb, median_ms, fault) in
            [(Verb::Get, 50.0, Disposition::CutShort), (Verb::Put, 80.0, Disposition::ReplyLost)]
        {
            let treatments = draw(1, verb, 2, 500).await;
            let mut ms = Vec::from_iter(treatments.iter().map(|treatment| treatment.latency.as_secs_f64() * 1000.0));
            ms.sort_by(f64::total_cmp);
            assert!((ms[500_000] / median_ms - 1.0).abs() < 0.01);
            assert!(((ms[841_345] / ms[500_000]).ln() - 0.35).abs() < 0.015);
            assert!((3000..4600).contains(&ms.iter().filter(|&&ms| (500.0..2000.0).contains(&ms)).count()));
            assert!((400..600).contains(&ms.iter().filter(|&&ms| ms >= 2000.0).count()));
            assert!((850..1150).contains(&count(&treatments, Disposition::Failed)));
            assert!((60..140).contains(&count(&treatments, fault)));
            assert_eq!(count(&treatments, Disposition::Throttled), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_throttle_admits_its_rate() {
        for (verb, per_second) in [(Verb::Get, 5500), (Verb::Put, 3500)] {
            let admitted = 100_000 - count(&draw(1, verb, 10, 10).await, Disposition::Throttled);
            assert!((10 * per_second..11 * per_second).contains(&admitted), "{admitted}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_seed_replays() {
        assert_eq!(draw(7, Verb::Get, 1, 1).await, draw(7, Verb::Get, 1, 1).await);
        assert_ne!(draw(7, Verb::Get, 1, 1).await, draw(8, Verb::Get, 1, 1).await);
    }
}
