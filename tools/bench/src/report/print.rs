//! The report, for people.

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;

use super::{ByRole, Latency, Report};
use crate::drive::Demand;
use crate::drive::preload::Loaded;
use crate::plan::{Plan, Side};
use crate::watch::LEADER;

const VIOLATIONS_SHOWN: usize = 5;
const STALLS_SHOWN: usize = 8;

pub fn bytes(bytes: f64) -> String {
    let mib = bytes / f64::from(1 << 20);
    if mib < 1024.0 { format!("{mib:.1} MiB") } else { format!("{:.1} GiB", mib / 1024.0) }
}

fn name(value: impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

impl Display for Plan {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let side = self.side.map(|side| format!(", {}", name(side))).unwrap_or_default();
        let altered = if self.altered { " (altered by options)" } else { "" };
        writeln!(f, "Lanternfall {}{side}{altered}, seed {}", name(self.size), self.shape.seed)?;
        let analysts = match self.dashboards_at_once {
            0 => format!("{} dashboards a second", Demand::at_first(self).dashboards_per_second),
            at_once => format!("{at_once} dashboards at once"),
        };
        let viewers = if self.viewers > 0 { format!("; {} viewers", self.viewers) } else { String::new() };
        let viewers = if self.policies { viewers + " under a policy" } else { viewers };
        let views = if self.views { "; views declared" } else { "" };
        write!(
            f,
            "{} orders; {} changes a second from {} sources; {analysts}{viewers}; {} s + {} s; reuse {}{views}",
            self.shape.orders,
            self.shape.changes_per_second,
            self.shape.sources,
            (self.warm_up - self.resumed_at) / 1_000_000,
            self.measured / 1_000_000,
            if self.reuse_aggregates { "on" } else { "off" },
        )
    }
}

impl Display for Loaded {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Loaded { orders, orders_seconds, orders_per_second, tables_seconds, checkpoint_seconds, .. } = self;
        write!(f, "{orders} orders in {orders_seconds:.1} s, {orders_per_second:.0} a second")?;
        self.upload_seconds
            .map_or(Ok(()), |it| write!(f, ", by a bulk load that also waited {it:.1} s for its objects"))?;
        write!(f, "; ")?;
        write!(f, "the other tables took {tables_seconds:.1} s, and the checkpoint {checkpoint_seconds:.1} s")
    }
}

/// The parts alone, with as many decimals as the format asks for.
impl Display for ByRole {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let decimals = f.precision().unwrap_or(0);
        write!(f, "{}", self.roles.iter().map(|(role, part)| format!("{role} {part:.decimals$}")).join(", "))
    }
}

impl Display for Latency {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{:>9} {:>8.0} {:>8.0} {:>8.0}", self.count, self.p50_ms, self.p99_ms, self.worst_ms)
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "\n{}\n\n{:18}{:>9} {:>8} {:>8} {:>8}", self.plan, "", "count", "p50 ms", "p99 ms", "worst ms")?;
        writeln!(f, "{:18}{}", "dashboards", self.dashboards)?;
        for (name, waits) in
            [("  first 5 minutes", self.first_five_minutes), ("  last 5 minutes", self.last_five_minutes)]
        {
            waits.map_or(Ok(()), |waits| writeln!(f, "{name:18}{waits}"))?;
        }
        for (window, latency) in &self.tiles_by_window {
            writeln!(f, "{:18}{latency}", format!("  tiles: {window:?}").to_lowercase())?;
        }
        if self.viewers.count > 0 {
            writeln!(f, "{:18}{}", "viewers", self.viewers)?;
        }
        writeln!(f, "{:18}{}", "acknowledgments", self.acknowledgments)?;
        writeln!(f, "{:18}{}\n", "driver's lateness", self.driver_lateness)?;
        self.print_usage(f)?;
        for (what, errors) in &self.errors {
            let seconds = errors.first_at as f64 / 1e6;
            writeln!(
                f,
                "{:18}{} of {what}, first at {seconds:.1} s: {}",
                "errors", errors.count, errors.first_message
            )?;
        }
        self.print_stalls(f)?;
        self.print_stretches(f)?;
        writeln!(f)?;
        for violation in self.violations.iter().take(VIOLATIONS_SHOWN) {
            writeln!(f, "{:?}: {}\n", violation.fault, violation.detail)?;
        }
        for verdict in self.rules.iter().chain(&self.targets) {
            writeln!(f, "{}  {}: {}", if verdict.passed { "pass" } else { "FAIL" }, verdict.name, verdict.detail)?;
        }
        if matches!(self.plan.side, Some(Side::Model | Side::Slope)) {
            writeln!(
                f,
                "\nThere are fewer players and items than at the real size, which flatters the tiles with many groups."
            )?;
        }
        if !self.driver_kept_up {
            writeln!(f, "\nThe driver did not keep up, so some of these waits are its own.")?;
        }
        writeln!(f, "\nThe run {}.", if self.valid { "counts" } else { "does not count" })
    }
}

impl Report {
    fn print_stalls(&self, f: &mut Formatter) -> fmt::Result {
        for stall in self.stalls.iter().take(STALLS_SHOWN) {
            write!(
                f,
                "{:18}{:.0} ms at {:.0} s: {:.1} cores",
                "stalled write", stall.worst_ms, stall.second, stall.cores
            )?;
            if let Some(disk) = &stall.disk {
                let [written, discarded, dirty] =
                    [disk.written_bytes_per_second, disk.discarded_bytes_per_second, disk.dirty_growth_bytes]
                        .map(|it| it / 1e6);
                write!(f, "; MB written {written:.0}, discarded {discarded:.0}, dirty {dirty:+.0}")?;
                write!(f, "; disk {:.0}% busy, queue {:.1}", 100.0 * disk.busy_ratio, disk.queue)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn print_stretches(&self, f: &mut Formatter) -> fmt::Result {
        if !self.stretches.is_empty() {
            writeln!(f, "\n{:28}{:>38}{:>9}{:>21}{:>8}{:>8}", "", "dashboards", "ack", "cores", "delta", "store")?;
            let titles = "seconds  a second   p50 ms   p99 ms worst ms   p99 ms  query  delta leader    MB/s   GET/s";
            writeln!(f, "{:23}{titles}", "")?;
        }
        for stretch in &self.stretches {
            let (seconds, waits) = (stretch.seconds.end - stretch.seconds.start, stretch.dashboards);
            write!(f, "{:23}{seconds:7.0}{:10.2}", stretch.name, stretch.dashboards_per_second)?;
            for ms in [waits.p50_ms, waits.p99_ms, waits.worst_ms, stretch.acknowledgments.p99_ms] {
                write!(f, "{ms:9.0}")?;
            }
            for role in ["query", "delta", LEADER] {
                write!(f, "{:7.1}", stretch.cores.get(role).unwrap_or(&f64::NAN))?;
            }
            writeln!(f, "{:8.1}{:8.0}", stretch.delta_sent_bytes_per_second / 1e6, stretch.store_reads_per_second)?;
        }
        Ok(())
    }

    fn print_usage(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "{:18}{:.0} changes a second", "stream", self.changes_per_second)?;
        if let Some(cpu) = &self.costs.cpu_us_a_change {
            writeln!(f, "{:18}{:.1} µs of CPU for a change: {cpu:.1}", "", cpu.total)?;
        }
        if let Some(disk) = self.costs.disk_bytes_a_change {
            writeln!(f, "{:18}{disk:.0} bytes to disk for a change, by the device's count", "")?;
        }
        if let Some(written) = &self.costs.written_bytes_a_change {
            writeln!(f, "{:18}{:.0} by the writers' own: {written}", "", written.total)?;
        }
        if self.dashboards.count > 0 {
            write!(f, "{:18}{:.2} a second", "dashboards", self.dashboards_per_second)?;
            match (&self.costs.cpu_ms_a_dashboard, self.query_cpu_ms_a_dashboard) {
                (Some(cpu), _) => writeln!(f, ", with {:.0} ms of CPU for each, less the stream's: {cpu}", cpu.total)?,
                (None, Some(ms)) => {
                    writeln!(f, ", with {ms:.0} ms of the query nodes' CPU for each, the stream's included")?
                }
                (None, None) => writeln!(f)?,
            }
        }
        if let Some(loaded) = &self.preload {
            writeln!(f, "{:18}{loaded}", "preload")?;
        }
        for (role, usage) in &self.roles {
            writeln!(f, "{role:18}{:.2} cores, {} at most", usage.cores, bytes(usage.peak_memory_bytes as f64))?;
        }
        if self.network_bytes > 0 {
            writeln!(f, "{:18}{} over loopback", "network", bytes(self.network_bytes as f64))?;
        }
        let Some(store) = &self.store else { return Ok(()) };
        let [gets, puts, lists, deletes, read, written] =
            ["gets", "puts", "lists", "deletes", "bytes_read", "bytes_written"]
                .map(|name| store.counters.get(name).unwrap_or(&0.0));
        let cost = store.dollars_an_hour;
        writeln!(f, "{:18}{gets} GET, {puts} PUT, {lists} LIST, {deletes} DELETE: ${cost:.2} an hour", "object store")?;
        let (read, written, amplification) = (bytes(*read), bytes(*written), store.write_amplification);
        writeln!(f, "{:18}{read} read, {written} written: {amplification:.2} times the stream's text", "")
    }
}
