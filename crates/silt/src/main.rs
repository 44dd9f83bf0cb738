//! The one binary: a node of any role, the commands that run a cluster of them on one machine, and the S3 emulator.

mod emulator;
mod local;
mod node;
mod pid_file;
mod process;
mod settings;
mod size;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLE: &str = "\
To begin:
  silt up --dir ./cluster
  psql -h 127.0.0.1 -p 5432 -U silt silt
  silt down --dir ./cluster";

/// An analytical database for tables that are rewritten constantly.
#[derive(Parser)]
#[command(name = "silt", version, after_help = EXAMPLE)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster on this machine, or whatever of it has stopped, and wait until it answers SQL
    Up(local::Up),
    /// List a cluster's nodes
    Status(local::Status),
    /// Grow or drain a cluster to so many query nodes
    Scale(local::Scale),
    /// Start one stopped node again, whatever is left in its folder
    Start(local::Start),
    /// Stop a cluster, and keep its data
    Down(local::Down),
    /// Run one node in the foreground, for a cluster on many machines
    Node(node::Options),
    /// Run an S3 server with the latency, throttling and faults of the real thing
    Emulator(emulator::Options),
    /// Break a private cluster under load, and check what its clients saw against each promise
    Chaos(silt_chaos::Args),
}

impl Command {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(up) => up.run().await,
            Self::Status(status) => status.run().await,
            Self::Scale(scale) => scale.run().await,
            Self::Start(start) => start.run().await,
            Self::Down(down) => down.run().await,
            Self::Node(options) => node::run(options).await,
            Self::Emulator(options) => emulator::run(options).await,
            Self::Chaos(args) => silt_chaos::run(args).await,
        }
    }
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    match process::run(command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
