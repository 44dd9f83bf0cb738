//! `silt status`. It asks each process itself, so it works whichever of them are down.

use std::io::Write;

use anyhow::Result;
use futures::future::join_all;
use nix::unistd::Pid;
use serde_json::json;
use silt_core::catalog::MemberState;

use super::ClusterDir;
use super::daemon::{Daemon, EMULATOR, ProcessStatus};
use super::plan::ClusterSpec;

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Print JSON, for scripts
    #[arg(long, env = "SILT_JSON")]
    json: bool,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let plan = ClusterSpec::load(&self.cluster.dir)?;
        let daemons = plan.daemons();
        let seen = Vec::from_iter(daemons.iter().zip(join_all(daemons.iter().map(Daemon::look)).await));
        let text = if self.json {
            format!("{:#}\n", as_json(&plan, &seen))
        } else {
            as_table(&seen) + &store_line(&plan, &seen)
        };
        // The reader may be `head`, and gone.
        std::io::stdout().write_all(text.as_bytes()).ok();
        Ok(())
    }
}

fn as_json(plan: &ClusterSpec, seen: &[(&Daemon, ProcessStatus)]) -> serde_json::Value {
    let (mut nodes, mut emulator, mut autoscaler) = (Vec::new(), None, None);
    for (daemon, ProcessStatus { pid, state, leader, group, store_problem }) in seen {
        let (pid, dir) = (pid.map(Pid::as_raw), daemon.folder.to_string_lossy());
        let (group, duty) = group.unzip();
        match daemon.role {
            Some(role) => nodes.push(json!({
                "name": daemon.name, "role": role, "pid": pid, "state": state, "leader": leader,
                "replica_group": group, "duty": duty, "zone": daemon.zone, "pool": daemon.pool,
                "store_problem": store_problem,
                "dir": dir, "rpc": daemon.rpc, "http": daemon.http, "sql": daemon.sql, "console": daemon.console,
            })),
            None if daemon.name == EMULATOR => {
                emulator =
                    Some(json!({ "pid": pid, "state": state, "dir": dir, "url": format!("http://{}", daemon.http) }))
            }
            None => autoscaler = Some(json!({ "pid": pid, "state": state, "dir": dir, "bounds": plan.autoscale })),
        }
    }
    json!({ "nodes": nodes, "emulator": emulator, "autoscaler": autoscaler, "store": plan.store })
}

fn as_table(seen: &[(&Daemon, ProcessStatus)]) -> String {
    let line = |[name, state, group, pid, http, sql]: [&str; 6]| {
        format!("{}\n", format!("{name:<10} {state:<18} {group:<11} {pid:>8}  {http:<16} {sql}").trim_end())
    };
    let rows = seen.iter().map(|(daemon, seen)| {
        let state = match (seen.state.as_str(), seen.pid) {
            ("down", Some(_)) => "down (no answer)".into(),
            (state, _) if seen.leader => format!("{state} (leader)"),
            (state, _) => state.into(),
        };
        let pid = seen.pid.map_or("-".into(), |pid| pid.to_string());
        let group = seen.group.map(|(number, duty)| format!("{number} {}", duty.as_str())).unwrap_or_default();
        line([&daemon.name, &state, &group, &pid, &daemon.http, daemon.sql.as_deref().unwrap_or("")])
    });
    line(["NAME", "STATE", "GROUP", "PID", "HTTP", "SQL"]) + &rows.collect::<String>()
}

/// The store as the nodes find it. Their keys may differ from those of this process.
fn store_line(plan: &ClusterSpec, seen: &[(&Daemon, ProcessStatus)]) -> String {
    let answering =
        Vec::from_iter(seen.iter().filter(|(node, seen)| node.role.is_some() && seen.state != MemberState::Down));
    let mut problems = answering.iter().filter_map(|(node, seen)| Some((&node.name, seen.store_problem.as_ref()?)));
    let verdict = match problems.next() {
        Some((name, problem)) => {
            format!("is failing on {} of {} nodes. {name}: {problem}", problems.count() + 1, answering.len())
        }
        None if answering.is_empty() => "is not in use by any node.".into(),
        None => "answered the nodes' latest requests.".into(),
    };
    format!("\nThe store ({}) {verdict}\n", plan.store)
}
