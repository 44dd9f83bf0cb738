//! Hands the workload to `tools/peers/`, whose databases run inside Python and cannot be driven over a socket.
//!
//! Each request is a line of JSON on standard input, and so is its reply on standard output. Rows go to one file of
//! tab-separated text for each table, in the form that suits the peers best:
//! - the numbered tables are one table, `numbered`, whose first column is the number;
//! - every row ends with `_deleted`, and a delete has values in all its columns, the true `created_at` among them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use rayon::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::plan::Plan;
use crate::workload::orders::{OrderChange, Status, Version};
use crate::workload::small::{FIRST_NUMBERED, SmallChange, Stamp};
use crate::workload::text::{Row, table_name};
use crate::workload::tiles::{Analysts, Load, Tile};
use crate::workload::{Micros, Workload};

const IDS_A_TASK: u64 = 16_384;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Request {
    /// The plan, the schema, and the number of preloaded ids.
    Setup,
    /// The analysts' loads, with each tile's SQL. If `frozen`, business time stands still.
    Loads { frozen: bool },
    /// The preload of every table but `orders`.
    Tables,
    /// The preloaded orders among these ids.
    Orders(u64, u64),
    /// The transactions that fall due after one time and by another.
    Stream(Micros, Micros),
}

/// Rows of text, by table.
#[derive(Default)]
struct Texts(BTreeMap<String, Vec<u8>>);

impl Texts {
    fn add(&mut self, table: &str, deleted: bool, write: impl FnOnce(&mut Row)) {
        if !self.0.contains_key(table) {
            self.0.insert(table.to_owned(), Vec::new());
        }
        let row = &mut Row(self.0.get_mut(table).expect("it was just added"));
        write(row);
        row.number(u8::from(deleted)).end();
    }

    fn add_order(&mut self, workload: &Workload, OrderChange { id, version }: OrderChange) {
        let shown = version.unwrap_or(Version { status: Status::Closed, amount_cents: 0, updated_at: 0, tag: 0 });
        self.add("orders", version.is_none(), |row| workload.write_order(row, id, &workload.facts(id), &shown));
    }

    fn add_small(&mut self, workload: &Workload, SmallChange { table, key, stamp }: SmallChange) {
        let shown = stamp.unwrap_or(Stamp { tag: 0, at: 0 });
        match table >= FIRST_NUMBERED {
            true => {
                self.add("numbered", stamp.is_none(), |row| workload.write_small(row.number(table), table, key, shown))
            }
            false => self.add(&table_name(table), false, |row| workload.write_small(row, table, key, shown)),
        }
    }

    fn add_progress(&mut self, source: u32, sequence: u32) {
        self.add("progress", false, |row| _ = row.number(source).number(sequence));
    }
}

pub fn serve(plan: Plan, folder: &Path) -> anyhow::Result<()> {
    let workload = Workload::new(plan.shape.clone());
    for line in std::io::stdin().lines() {
        let (reply, pieces) = answer(&plan, &workload, serde_json::from_str(&line?)?);
        let mut files = BTreeMap::new();
        for (table, text) in pieces.iter().flat_map(|piece| &piece.0) {
            if !files.contains_key(table) {
                files.insert(table, File::create(folder.join(table))?);
            }
            (&files[table]).write_all(text)?;
        }
        println!("{}", json!({ "reply": reply, "tables": Vec::from_iter(files.keys()) }));
    }
    Ok(())
}

fn answer(plan: &Plan, workload: &Workload, request: Request) -> (Value, Vec<Texts>) {
    let sources = 0..plan.shape.sources;
    match request {
        Request::Setup => {
            (json!({ "plan": plan, "schema": workload.schema(), "ids": workload.preloaded_ids().end }), Vec::new())
        }
        Request::Loads { frozen } => {
            let describe = |mut load: Load| {
                if frozen {
                    load.tiles.iter_mut().for_each(|tile| tile.now = workload.business_time(0));
                }
                json!({ "sql": Vec::from_iter(load.tiles.iter().map(Tile::sql)), "load": load })
            };
            let arrivals = Analysts::new(workload, 0).arrivals(plan.dashboards_per_second, plan.bursts);
            (arrivals.take_while(|load| load.due < plan.measured_period().end).map(describe).collect(), Vec::new())
        }
        Request::Tables => {
            let mut texts = Texts::default();
            sources.for_each(|source| texts.add_progress(source, 0));
            for table in 0..plan.shape.tables {
                let rows = workload.preloaded_rows(table);
                rows.for_each(|(key, stamp)| texts.add_small(workload, SmallChange { table, key, stamp: Some(stamp) }));
            }
            (Value::Null, vec![texts])
        }
        Request::Orders(from, to) => {
            let piece = |first: u64| {
                let mut texts = Texts::default();
                let orders =
                    (first..to.min(first + IDS_A_TASK)).map(|id| OrderChange { id, version: workload.preloaded(id) });
                orders.filter(|order| order.version.is_some()).for_each(|order| texts.add_order(workload, order));
                texts
            };
            (Value::Null, Vec::from_iter((from..to).step_by(IDS_A_TASK as usize)).into_par_iter().map(piece).collect())
        }
        Request::Stream(after, by) => {
            let of_source = |source: u32| {
                let (mut texts, mut transactions) = (Texts::default(), Vec::new());
                for sequence in workload.last_due(source, after) + 1..=workload.last_due(source, by) {
                    let transaction = workload.transaction(source, sequence);
                    transaction.orders.iter().for_each(|&change| texts.add_order(workload, change));
                    transaction.small.iter().for_each(|&change| texts.add_small(workload, change));
                    texts.add_progress(source, sequence);
                    let purge = transaction.purge.map(|purge| purge.sql());
                    transactions.push(json!({ "changes": transaction.changes(), "purge": purge }));
                }
                (Value::from(transactions), texts)
            };
            let (transactions, pieces): (Vec<_>, Vec<_>) = sources.into_par_iter().map(of_source).unzip();
            (transactions.into(), pieces)
        }
    }
}
