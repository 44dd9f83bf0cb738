//! `silt emulator`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use silt_emulator::{BUCKET, Climate, Emulator, KEY};

use crate::{pid_file, process};

#[derive(clap::Args)]
pub struct Options {
    /// The folder that holds its buckets
    #[arg(long, env = "SILT_DIR", visible_alias = "data-dir", default_value = "silt-emulator")]
    dir: PathBuf,
    /// Its port on 127.0.0.1
    #[arg(long, env = "SILT_PORT", default_value_t = 9000)]
    port: u16,
    /// Listen on this address instead
    #[arg(long, env = "SILT_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The same seed deals the same latencies and faults, in order of arrival
    #[arg(long, env = "SILT_SEED", default_value_t = 0)]
    seed: u64,
    /// Start with no latency, limits or errors
    #[arg(long, env = "SILT_CALM")]
    calm: bool,
    /// Hold a lock on this file for as long as the process runs
    #[arg(long, env = "SILT_PID_FILE", value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

pub async fn run(options: Options) -> Result<()> {
    let stop = process::stop_signal()?;
    if let Some(path) = &options.pid_file {
        pid_file::claim(path).await?;
    }
    let listener = process::listen(&options.listen.unwrap_or(format!("127.0.0.1:{}", options.port))).await?;
    let climate = if options.calm { Climate::calm() } else { Climate::default() };
    let emulator = Emulator::open(&options.dir, climate, options.seed);
    let emulator = emulator.with_context(|| options.dir.display().to_string())?;
    println!(
        "S3 at http://{}, with the bucket {BUCKET}; the access key and the secret are {KEY}",
        listener.local_addr()?
    );
    stop.run_until_cancelled(emulator.serve(listener)).await;
    Ok(())
}
