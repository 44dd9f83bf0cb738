//! `silt emulator`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use silt_emulator::{BUCKET, Emulator, FaultModel, KEY, Spread};

use crate::{pid_file, process};

#[derive(clap::Args)]
pub struct EmulatorOptions {
    /// The folder that holds its buckets
    #[arg(long, env = "SILT_DIR", visible_alias = "data-dir", default_value = "silt-emulator")]
    dir: PathBuf,
    /// Its port on 127.0.0.1
    #[arg(long, env = "SILT_PORT", default_value_t = 9000)]
    port: u16,
    /// Listen on this address instead
    #[arg(long, env = "SILT_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    // Off by default, since it needs several machines and adds a hop to requests. It gains the disks and links of all
    // of them. Turn it on for a bucket that outgrows one disk (docs/architecture/store.md).
    // journal/two-hundred-nodes.md used fourteen, but did not measure the gain over one.
    /// Spread the bucket over the emulators at these addresses: the same list on each, for as long as the data lasts
    #[arg(long, env = "SILT_MACHINES", value_name = "HOST:PORT,…", value_delimiter = ',', requires = "machine")]
    machines: Vec<String>,
    /// Which of them this is, from 1
    #[arg(long, env = "SILT_MACHINE", value_name = "K", requires = "machines")]
    machine: Option<std::num::NonZero<usize>>,
    /// The same seed deals the same latencies and faults, in order of arrival
    #[arg(long, env = "SILT_SEED", default_value_t = 0)]
    seed: u64,
    // Off by default, because the emulator is there to have a real store's latency, limits and errors
    // (docs/architecture/store.md). It gains runs in which the store adds no noise, so turn it on to measure or test
    // something else, as journal/cost-of-a-larger-fleet.md does. The gain was not measured.
    /// Start with no latency, limits or errors
    #[arg(long, env = "SILT_CALM")]
    calm: bool,
    /// Hold a lock on this file for as long as the process runs
    #[arg(long, env = "SILT_PID_FILE", value_name = "FILE")]
    pid_file: Option<PathBuf>,
}

pub async fn run(options: EmulatorOptions) -> Result<()> {
    let stop = process::stop_signal()?;
    process::keep_files_private();
    if let Some(path) = &options.pid_file {
        pid_file::claim(path).await?;
    }
    let listener = process::listen(&options.listen.unwrap_or(format!("127.0.0.1:{}", options.port))).await?;
    let model = if options.calm { FaultModel::none() } else { FaultModel::default() };
    let place = options.machine.map(|number| number.get() - 1);
    let spread = place.map(|place| Spread::over(&options.machines, place)).transpose()?.unwrap_or_default();
    let seed = options.seed.wrapping_add(place.unwrap_or(0) as u64);
    let emulator = Emulator::open_spread(&options.dir, model, seed, spread);
    let emulator = emulator.with_context(|| options.dir.display().to_string())?;
    println!(
        "S3 at http://{}, with the bucket {BUCKET}; the access key and the secret are {KEY}",
        listener.local_addr()?
    );
    stop.run_until_cancelled(emulator.serve(listener)).await;
    Ok(())
}
