//! What each client sent and got, and when.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;

/// One request from one client. Times are from one clock, in microseconds since the run began.
#[derive(Clone, Debug, Serialize)]
pub struct Call<Request, Reply> {
    pub node: String,
    pub start: u64,
    pub end: u64,
    pub request: Request,
    pub outcome: Outcome<Reply>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Outcome<Reply> {
    Acknowledged(Reply),
    /// Silt said that nothing was written.
    Refused(String),
    /// It may have taken effect, or may yet.
    Unknown(String),
}

impl<Request, Reply> Call<Request, Reply> {
    pub fn reply(&self) -> Option<&Reply> {
        match &self.outcome {
            Outcome::Acknowledged(reply) => Some(reply),
            _ => None,
        }
    }

    pub fn was_refused(&self) -> bool {
        matches!(self.outcome, Outcome::Refused(_))
    }
}

/// The run's record on disk, a JSON object a line, and its verdict so far.
pub struct History {
    began: Instant,
    file: Mutex<std::io::BufWriter<std::fs::File>>,
    counts: Mutex<CallCounts>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct CallCounts {
    pub acknowledged: u64,
    pub refused: u64,
    pub unknown: u64,
    pub faults: std::collections::BTreeMap<&'static str, u64>,
    pub violations: Vec<String>,
}

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file = Mutex::new(std::io::BufWriter::new(std::fs::File::create(path)?));
        Ok(Self { began: Instant::now(), file, counts: Mutex::default() })
    }

    pub fn now(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    pub fn call<Request: Serialize, Reply: Serialize>(&self, client: &str, call: &Call<Request, Reply>) {
        match call.outcome {
            Outcome::Acknowledged(_) => self.counts.lock().acknowledged += 1,
            Outcome::Refused(_) => self.counts.lock().refused += 1,
            Outcome::Unknown(_) => self.counts.lock().unknown += 1,
        }
        self.write(serde_json::json!({ "client": client, "call": call }));
    }

    pub fn fault(&self, kind: &'static str, detail: String) {
        *self.counts.lock().faults.entry(kind).or_default() += 1;
        self.announce(kind, &detail);
    }

    pub fn violation(&self, what: String) {
        const MOST_SHOWN: usize = 20;
        if self.counts.lock().violations.len() < MOST_SHOWN {
            self.announce("VIOLATION", &what);
            self.counts.lock().violations.push(what);
        }
    }

    pub fn finish(&self) -> Result<CallCounts> {
        self.file.lock().flush()?;
        Ok(self.counts.lock().clone())
    }

    fn announce(&self, kind: &str, detail: &str) {
        println!("{:7.1} s  {kind}: {detail}", Duration::from_micros(self.now()).as_secs_f64());
        self.write(serde_json::json!({ "at": self.now(), "event": kind, "detail": detail }));
    }

    fn write(&self, line: serde_json::Value) {
        writeln!(self.file.lock(), "{line}").expect("the history can be written");
    }
}
