//! `silt settings`: the settings and their defaults, or the values that the nodes of a cluster are using.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures::future::join_all;
use silt_node::settings::{Settings, report};

use super::daemon::Daemon;
use super::plan::ClusterSpec;

#[derive(clap::Args)]
pub struct ShowSettings {
    /// Ask the running nodes of the cluster in this folder
    #[arg(long, env = "SILT_DIR", value_name = "FOLDER")]
    dir: Option<PathBuf>,
}

impl ShowSettings {
    pub async fn run(self) -> Result<()> {
        let text = match &self.dir {
            Some(dir) => in_use(dir).await?,
            None => defaults(),
        };
        // The reader may be `head`, and gone.
        std::io::stdout().write_all(text.as_bytes()).ok();
        Ok(())
    }
}

/// In the form of a configuration file, with each setting commented out.
fn defaults() -> String {
    let mut settings = Settings::default();
    let entries = settings.all().into_iter().map(|it| format!("# {}\n#{} = {}\n", it.description, it.name, it.value()));
    Vec::from_iter(entries).join("\n")
}

/// A line for each value of each setting, with the nodes that have that value.
async fn in_use(dir: &Path) -> Result<String> {
    let nodes = ClusterSpec::load(dir)?.all_nodes();
    let client = report::client()?;
    let fetch = async |node: &Daemon| {
        // Another cluster may have the port of a node that is not running.
        if node.is_running() { report::fetch(client.clone(), node.http.clone()).await.ok() } else { None }
    };
    let replies = join_all(nodes.iter().map(fetch)).await;
    let mut holders = BTreeMap::<_, Vec<&str>>::new();
    for (node, reply) in nodes.iter().zip(replies) {
        let Some(settings) = reply else {
            eprintln!("note: {} did not answer", node.name);
            continue;
        };
        for setting in settings {
            holders.entry((setting.name, setting.default, setting.value)).or_default().push(&node.name);
        }
    }
    ensure!(!holders.is_empty(), "no node is running; without --dir, this lists the defaults");

    let line = |[name, default, value, nodes]: [&str; 4]| format!("{name:<40} {default:<10} {value:<14} {nodes}\n");
    let rows = holders.iter().map(|((name, default, value), names)| {
        let names = if names.len() == nodes.len() { "all".into() } else { names.join(",") };
        line([name, default, value, &names])
    });
    Ok(line(["NAME", "DEFAULT", "VALUE", "NODES"]) + &rows.collect::<String>())
}
