//! The one binary: a node of any role, the commands that run a cluster of them on one machine, and the S3 emulator.

/// It takes the place of the standard macro, which would panic halfway through a command whose reader has gone, as `head` does.
macro_rules! println {
    ($($arguments:tt)*) => {
        $crate::process::print_line(format_args!($($arguments)*))
    };
}

mod allocator;
mod certs;
mod client;
mod emulator;
mod local;
mod node;
mod pid_file;
mod process;
mod progress;
mod restoring;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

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
    command: Subcommands,
}

#[derive(Subcommand)]
enum Subcommands {
    /// Try Silt: a cluster with live orders streaming in, until Ctrl-C
    Demo(silt_bench::DemoArgs),
    /// Start a cluster on this machine, or whatever of it has stopped, and wait until it answers SQL
    Up(local::Up),
    /// Run SQL, and print its results
    Sql(client::SqlOptions),
    /// Load Parquet, CSV or JSON files into a table, from this machine or from a bucket
    Load(client::LoadOptions),
    /// List a cluster's nodes
    Status(local::Status),
    /// List the settings with their defaults, or with the values that a cluster's nodes are using
    Settings(local::ShowSettings),
    /// Grow or drain a cluster to so many query nodes, or delta nodes
    Scale(local::ScaleCommand),
    /// Start one stopped node again, whatever is left in its folder
    Start(local::Start),
    /// Stop a cluster, and keep its data
    Down(local::Down),
    /// Add a snapshot of a cluster to a backup, in a bucket or a folder
    Backup(client::BackupOptions),
    /// Make a cluster from a backup, or from its bucket alone after its log's disks are lost
    Restore(local::RestoreCommand),
    /// Read all of a cluster's tables or of a backup, and name whatever is damaged
    Check(client::CheckOptions),
    /// Run one node in the foreground, for a cluster on many machines
    Node(node::NodeOptions),
    /// Make the certificates with which nodes trust each other, and clients trust them
    Certs(certs::Certs),
    /// What `silt up --autoscale` leaves running
    #[command(hide = true)]
    Autoscaler(local::autoscale::Autoscaler),
    /// Run an S3 server with the latency, throttling and faults of the real thing
    Emulator(emulator::EmulatorOptions),
    /// Break a private cluster under load, and check what its clients saw against each promise
    Chaos(silt_chaos::Args),
    /// Run the Lanternfall benchmark, and check every answer
    Bench(Box<silt_bench::Args>),
}

impl Subcommands {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up(up) => process::run(up.run()),
            Self::Sql(sql) => process::run(sql.run()),
            Self::Load(load) => process::run(load.run()),
            Self::Status(status) => process::run(status.run()),
            Self::Settings(settings) => process::run(settings.run()),
            Self::Scale(scale) => process::run(scale.run()),
            Self::Start(start) => process::run(start.run()),
            Self::Down(down) => process::run(down.run()),
            Self::Backup(backup) => process::run(backup.run()),
            Self::Check(check) => process::run(check.run()),
            Self::Restore(restore) => process::run(restore.run()),
            Self::Node(options) => process::run_on(node::thread_counts(&options), node::run(options)),
            Self::Certs(certs) => certs.run(),
            Self::Autoscaler(autoscaler) => process::run(autoscaler.run()),
            Self::Emulator(options) => process::run(emulator::run(options)),
            Self::Chaos(args) => process::run(silt_chaos::run(args)),
            // These are only clients, and keep their threads off the cluster's cores.
            Self::Demo(options) => silt_bench::demo(options),
            Self::Bench(options) => silt_bench::run(*options),
        }
    }
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    match Arguments::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
