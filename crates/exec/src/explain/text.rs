//! The result of `EXPLAIN ANALYZE` as lines that fit a terminal.
//!
//! ```text
//! Sort  (rows=3, time=0.052 ms)
//!       expr=[n DESC]
//! -> Fused  (rows=3, time=1.410 ms)
//!       in place of: Aggregate, Filter
//!   -> Scan
//!         table=orders, columns=[game, cents], parts=2, rows=90000
//!         blocks_read=2, store_bytes=180 kB, store_time=51.200 ms
//! ```

use std::time::Duration;

use itertools::Itertools;

use super::{ShownOperator, Timings, milliseconds};

/// With psql's margin, a line then takes 80 columns.
const WIDTH: usize = 78;
/// Deeper operators are indented no further, which leaves room for their text.
const MAX_INDENT: usize = 30;
/// `VERBOSE` and `FORMAT JSON` have the rest.
const MAX_DETAIL_LINES: usize = 2;
const MAX_WORKERS: usize = 5;

/// A query has timings only if it was run.
pub fn text(roots: &[ShownOperator], timings: Option<&Timings>) -> Vec<String> {
    let mut lines = Vec::new();
    roots.iter().for_each(|root| write_operator(root, 0, &mut lines));
    let Some(timings) = timings else { return lines };
    let total = |part: &dyn Fn(&ShownOperator) -> Duration| roots.iter().map(|root| root.sum(part)).sum::<Duration>();
    let steps = [
        ("Snapshot Time", timings.snapshot, ""),
        ("Planning Time", timings.planning, ""),
        ("Subquery and Key Filter Time", timings.subqueries, ""),
        ("Execution Time", timings.execution, ""),
        ("  Computing", total(&|it| it.busy), ", added up over threads and nodes"),
        ("  Fetching from the store", total(&|it| it.time("store_time")), ", added up over requests"),
        ("  Fetching from the delta", total(&|it| it.time("delta_time")), ", added up over requests"),
        ("Total Time", timings.total(), ""),
    ];
    let shown = steps.into_iter().filter(|(_, time, note)| note.is_empty() || !time.is_zero());
    lines.extend(shown.map(|(step, time, note)| format!("{step}: {}{note}", duration(time))));
    lines
}

fn write_operator(operator: &ShownOperator, depth: usize, lines: &mut Vec<String>) {
    let arrow = depth.checked_sub(1).map_or(String::new(), |depth| " ".repeat(MAX_INDENT.min(2 * depth)) + "-> ");
    let rows = operator.rows.map(|rows| format!("rows={rows}"));
    let time = (!operator.busy.is_zero()).then(|| format!("time={}", duration(operator.busy)));
    let figures = rows.into_iter().chain(time).join(", ");
    let figures = if figures.is_empty() { figures } else { format!("  ({figures})") };
    lines.push(shortened(&format!("{arrow}{}{figures}", operator.name), WIDTH));

    let margin = " ".repeat(arrow.len().max(3) + 3);
    let mut write = |text: &str, max_lines| {
        lines.extend(wrapped(text, WIDTH - margin.len(), max_lines).into_iter().map(|line| format!("{margin}{line}")));
    };
    write(&without_column_numbers(&operator.detail), MAX_DETAIL_LINES);
    if !operator.absorbed.is_empty() {
        write(&format!("in place of: {}", operator.absorbed.iter().unique().join(", ")), usize::MAX);
    }
    write(&operator.counters.iter().map(|(name, &value)| counter(name, value)).join(", "), usize::MAX);
    for worker in operator.workers.iter().take(MAX_WORKERS) {
        let (busy, fetching) = (duration(worker.busy), duration(worker.fetching));
        write(&format!("{}: rows={}, time={busy}, fetching={fetching}", worker.node, worker.rows), usize::MAX);
    }
    if operator.workers.len() > MAX_WORKERS {
        write(&format!("and {} quicker nodes", operator.workers.len() - MAX_WORKERS), usize::MAX);
    }
    operator.inputs.iter().for_each(|input| write_operator(input, depth + 1, lines));
}

/// DataFusion writes the second column of an operator's input as `name@1`.
fn without_column_numbers(detail: &str) -> String {
    let mut pieces = detail.split('@');
    let first = pieces.next().unwrap_or_default().to_owned();
    let rejoined = pieces.fold(first, |text, piece| match piece.trim_start_matches(|it: char| it.is_ascii_digit()) {
        rest if rest.len() < piece.len() => text + rest,
        _ => text + "@" + piece,
    });
    rejoined.replace(char::is_control, " ")
}

fn counter(name: &str, value: u64) -> String {
    match value {
        _ if name.ends_with("_time") => format!("{name}={}", duration(Duration::from_nanos(value))),
        10_000_000.. if name.ends_with("_bytes") => format!("{name}={} MB", value / 1_000_000),
        10_000.. if name.ends_with("_bytes") => format!("{name}={} kB", value / 1000),
        _ => format!("{name}={value}"),
    }
}

fn duration(time: Duration) -> String {
    format!("{:.3} ms", milliseconds(time))
}

/// Breaks a list after its commas. What does not fit in so many lines is cut off.
fn wrapped(text: &str, width: usize, max_lines: usize) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for item in text.split_inclusive(", ") {
        let is_last_line = lines.len() == max_lines;
        match lines.last_mut() {
            Some(line) if is_last_line || line.len() + item.trim_end().len() <= width => line.push_str(item),
            _ => lines.push(item.to_owned()),
        }
    }
    lines.iter().map(|line| shortened(line.trim_end(), width)).collect()
}

fn shortened(line: &str, width: usize) -> String {
    if line.chars().count() <= width { line.to_owned() } else { line.chars().take(width - 1).chain(['…']).collect() }
}
