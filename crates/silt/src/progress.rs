//! A progress bar on standard error. It is drawn only on a terminal.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use silt_history::ObjectTransfer;

const BAR_WIDTH: usize = 30;
const REDRAW_INTERVAL: Duration = Duration::from_millis(100);
/// Goes to the start of the line, and erases it.
const CLEAR_LINE: &str = "\r\x1b[2K";

/// Dropping it erases it.
pub struct ProgressBar {
    began: Instant,
    drawn: Option<Instant>,
}

impl ProgressBar {
    pub fn new() -> Self {
        Self { began: Instant::now(), drawn: None }
    }

    /// Shows that `done` of `total` steps of some work are done.
    pub fn show(&mut self, work: &str, done: u64, total: u64, note: &str) {
        if !std::io::stderr().is_terminal() || self.drawn.is_some_and(|at| at.elapsed() < REDRAW_INTERVAL) {
            return;
        }
        self.drawn = Some(Instant::now());
        let fraction = (done as f64 / total.max(1) as f64).min(1.0);
        let bar = "#".repeat((fraction * BAR_WIDTH as f64) as usize);
        let seconds = self.began.elapsed().as_secs();
        eprint!("{CLEAR_LINE}{work} [{bar:-<BAR_WIDTH$}] {:3.0}%  {seconds} s  {note}", 100.0 * fraction);
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        if self.drawn.is_some() {
            eprint!("{CLEAR_LINE}");
        }
    }
}

/// Draws a bar of the transfer's bytes until the work ends.
pub async fn with_progress<T>(verb: &str, transfer: &ObjectTransfer, work: impl Future<Output = T>) -> T {
    let (mut bar, mut work) = (ProgressBar::new(), std::pin::pin!(work));
    loop {
        if let Ok(outcome) = tokio::time::timeout(REDRAW_INTERVAL, &mut work).await {
            return outcome;
        }
        let (done_bytes, total_bytes) = transfer.progress();
        bar.show(verb, done_bytes, total_bytes, &format!("{} of {}", megabytes(done_bytes), megabytes(total_bytes)));
    }
}

pub fn megabytes(size_bytes: u64) -> String {
    format!("{:.1} MB", size_bytes as f64 / 1e6)
}
