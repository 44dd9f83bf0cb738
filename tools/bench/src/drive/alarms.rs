//! Wakes tasks within about a tenth of a millisecond of their time.
//!
//! Tokio's timers are a millisecond late on average. Every wait is counted from when its request was due, so that
//! millisecond would be charged to the database.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

type Alarm = (Instant, oneshot::Sender<()>);

/// Its thread ends when it is dropped.
pub struct Alarms(mpsc::Sender<Alarm>);

impl Alarms {
    pub fn start() -> Alarms {
        let (sender, alarms) = mpsc::channel();
        // The runtime's threads are pinned to the driver's cores.
        tokio::task::spawn_blocking(move || ring_in_time(&alarms));
        Alarms(sender)
    }

    pub async fn sleep_until(&self, at: Instant) {
        let (alarm, rung) = oneshot::channel();
        if at > Instant::now() && self.0.send((at, alarm)).is_ok() {
            rung.await.ok();
        }
    }
}

fn ring_in_time(alarms: &mpsc::Receiver<Alarm>) {
    let mut pending = BTreeMap::<Instant, Vec<oneshot::Sender<()>>>::new();
    loop {
        let now = Instant::now();
        let wait = pending.first_key_value().map_or(Duration::MAX, |(at, _)| at.saturating_duration_since(now));
        if wait.is_zero() {
            // Dropping a sender wakes its receiver.
            pending.pop_first();
            continue;
        }
        match alarms.recv_timeout(wait) {
            Ok((at, alarm)) => pending.entry(at).or_default().push(alarm),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_alarm_is_early_or_waits_for_a_later_one() {
        let (alarms, began) = (Alarms::start(), Instant::now());
        tokio::select! {
            biased;
            () = alarms.sleep_until(began + Duration::from_secs(60)) => panic!("the later alarm rang first"),
            () = alarms.sleep_until(began + Duration::from_millis(20)) => {}
        }
        assert!(began.elapsed() >= Duration::from_millis(20));
    }
}
