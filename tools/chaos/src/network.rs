//! A private network, with a namespace for each node, whose links can be cut.
//!
//! The run first moves into namespaces of its own. So it cannot reach any real network, and the kernel ends all of
//! its processes and removes all of its links when it exits, however it exits.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const ISOLATED: &str = "SILT_CHAOS_ISOLATED";

/// Where the clients and the object store are. Every node can always reach it.
pub const OUTSIDE: Machine = Machine(1);

/// Starts this program again inside new namespaces, unless it is already there.
pub fn isolate() -> Result<()> {
    if std::env::var_os(ISOLATED).is_none() {
        let mut unshare = Command::new("unshare");
        if std::fs::metadata("/proc/self")?.uid() != 0 {
            unshare.args(["--user", "--map-root-user"]);
        }
        unshare.args(["--net", "--pid", "--mount-proc", "--kill-child"]).env(ISOLATED, "1");
        let error = unshare.arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
        return Err(error).context("cannot run `unshare`");
    }
    // `ip netns` keeps its names in /run.
    run("mount -t tmpfs tmpfs /run")?;
    run("ip link set lo up")?;
    run(&format!("ip link add name switch address {} up type bridge", OUTSIDE.hardware_address()))?;
    run(&format!("ip address add {}/24 dev switch", OUTSIDE.address()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine(pub u8);

impl Machine {
    pub fn plug_in(self) -> Result<()> {
        let (name, hardware) = (self.name(), self.hardware_address());
        run(&format!("ip netns add {name}"))?;
        run(&format!("ip link add name {name} up master switch type veth peer name eth0 netns {name}"))?;
        run(&format!("ip -n {name} link set eth0 address {hardware} up"))?;
        run(&format!("ip -n {name} link set lo up"))?;
        run(&format!("ip -n {name} address add {}/24 dev eth0", self.address()))
    }

    pub fn address(self) -> String {
        format!("192.168.77.{}", self.0)
    }

    /// Runs `program` on this machine, as a direct child of the caller.
    pub fn command(self, program: &std::path::Path) -> Command {
        let mut command = Command::new("ip");
        command.args(["netns", "exec", &self.name()]).arg(program);
        command
    }

    /// Silently loses what this machine sends to `other`, by addressing it to hardware that does not exist.
    pub fn cut(self, other: Self) -> Result<()> {
        self.address_as(other, &Self(0).hardware_address())
    }

    pub fn mend(self, other: Self) -> Result<()> {
        self.address_as(other, &other.hardware_address())
    }

    fn address_as(self, other: Self, hardware: &str) -> Result<()> {
        let (name, address) = (self.name(), other.address());
        run(&format!("ip -n {name} neighbour replace {address} lladdr {hardware} dev eth0 nud permanent"))
    }

    fn name(self) -> String {
        format!("machine{}", self.0)
    }

    fn hardware_address(self) -> String {
        format!("02:00:00:00:00:{:02x}", self.0)
    }
}

fn run(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    let output =
        Command::new(words.next().unwrap_or_default()).args(words).output().with_context(|| line.to_owned())?;
    ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
