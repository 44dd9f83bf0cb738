//! Races, staged one step at a time. There is no scheduler: the story begins each job, and says when it goes on.
//!
//! A story is paragraphs of commands, each followed by `---` and what they printed. `UPDATE_GOLDENFILES=1` rewrites
//! that. Every `scan` is also checked against the model, so a wrong answer cannot be written down as right.
//!
//! ```text
//! create [versioned]                  the table (k, a, b [, v]), ordered by a
//! upsert k1 a=1 b=x, k2 a=2           one transaction; likewise `delete`, and `merge` for a partial update
//! merge k1 b=y @name                  …with hints read at a named snapshot
//! add c=7 | drop c | widen a | truncate
//! begin fold | begin compaction f1.0 …   opens a job, and prints its number
//! upload N | publish N | abort N      the steps of job N; `publish` uploads first if need be
//! fold | compact                      whole jobs, on every tablet
//! begin split | finish split
//! checkpoint | horizon | collect      a checkpoint; raising the horizon as far as it goes; garbage collection
//! days N | jump N                     time passes; or only the wall clocks say so
//! restart PREFIX | lose f1.0 bitmap
//! pin name | unpin                    a snapshot that is pinned in the log; ending all such
//! snapshot name | scan [name] | parts | objects
//! ```

use std::collections::BTreeMap;
use std::io::Write as _;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use silt_core::catalog::{Catalog, File, JobOutput};
use silt_core::object::Publisher;
use silt_core::{Column, ColumnId, ColumnType, FileId, JobId, ObjectName, Result, Schema, TabletId, Value};
use silt_fold::runner::{RunJob, write_output};
use silt_fold::scheduler::{Collector, save_pin};
use silt_log::{Alteration, JobPlan, Maintenance};

use crate::harness::{Cluster, ClusterSettings, Moment, Row, Table, Write, simulate};

const DAY: Duration = Duration::from_secs(86_400);
/// A story's day takes a minute, and the lifetime of its markers is shortened to match.
const TIME_SCALE: u32 = 24 * 60;

#[test]
#[expect(clippy::disallowed_methods, reason = "the stories are real files")]
fn every_story_ends_as_written() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("stories");
    let mut mint = goldenfile::Mint::new(&folder);
    let paths = std::fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "story")).sorted() {
        println!("{}", path.display());
        let told = simulate(tell(&std::fs::read_to_string(&path).unwrap()));
        mint.new_goldenfile(path.file_name().unwrap()).unwrap().write_all(told.as_bytes()).unwrap();
    }
}

async fn tell(text: &str) -> String {
    let mut settings = ClusterSettings { has_no_scheduler: true, ..ClusterSettings::default() };
    settings.fold.marker_lifetime /= TIME_SCALE;
    let cluster = Cluster::start(0, settings).await;
    let table = Table::create(&cluster, "t", text.lines().any(|line| line == "create versioned")).await;
    let mut story = Story { cluster, table, moments: BTreeMap::new(), runners: BTreeMap::new(), printed: Vec::new() };
    let mut paragraphs = Vec::new();
    for paragraph in text.trim().split("\n\n") {
        let lines = paragraph.lines().take_while(|&line| line != "---").collect_vec();
        for command in lines.iter().map(|line| line.split('#').next().unwrap().trim()) {
            println!("    {command}");
            if let Err(error) = story.obey(&command.split_whitespace().collect_vec()).await {
                story.printed.push(format!("{command}: {:?}", error.kind));
            }
        }
        let printed = std::mem::take(&mut story.printed);
        let rule = (!printed.is_empty()).then_some("---");
        paragraphs.push(lines.into_iter().chain(rule).chain(printed.iter().map(String::as_str)).join("\n"));
    }
    paragraphs.join("\n\n") + "\n"
}

struct Story {
    cluster: Cluster,
    table: Table,
    moments: BTreeMap<String, Moment>,
    runners: BTreeMap<JobId, Runner>,
    printed: Vec<String>,
}

/// What a job's runner knows, which may be long out of date.
struct Runner {
    catalog: Arc<Catalog>,
    output: Option<Arc<JobOutput>>,
}

impl Story {
    async fn obey(&mut self, words: &[&str]) -> Result<()> {
        let (cluster, table) = (&self.cluster, &mut self.table);
        let snapshot = cluster.snapshot().await;
        let tablets = snapshot.catalog.tablets.values().collect_vec();
        let job = |number: &str| JobId(number.parse().unwrap());
        match *words {
            [] | ["create", ..] => {}
            ["merge", ref changes @ .., read] if read.starts_with('@') => {
                let writes = writes("merge", changes, &table.model.schema);
                if !table.write_hinted(cluster, &writes, Some(&self.moments[&read[1..]])).await {
                    self.printed.push("the hint is refused".into());
                }
            }
            [verb @ ("upsert" | "merge" | "delete"), ref changes @ ..] => {
                table.write(cluster, &writes(verb, changes, &table.model.schema)).await;
            }
            ["add", column] => {
                let (name, backfill) = column.split_once('=').unwrap();
                let column = Column { backfill: value(backfill), ..Column::new(ColumnId::ZERO, name, ColumnType::Int) };
                table.alter(cluster, Alteration::AddColumn { column, if_not_exists: false }).await;
            }
            ["drop", name] => {
                table.alter(cluster, Alteration::DropColumn { name: name.into(), if_exists: false }).await
            }
            ["widen", name] => {
                table.alter(cluster, Alteration::WidenColumn { name: name.into(), to: ColumnType::Double }).await
            }
            ["truncate"] => table.truncate(cluster).await,

            ["begin", kind @ ("fold" | "compaction"), ref files @ ..] => {
                let files = files.iter().map(|name| file_named(&snapshot.catalog, name).id).collect();
                let begun = self.begin(tablets[0].id, kind == "fold", files).await?;
                self.printed.push(begun.map_or("no job can begin".into(), |job| format!("job {job} begins")));
            }
            ["upload", number] => drop(self.upload(job(number)).await?),
            ["publish", number] => self.publish(job(number)).await?,
            ["abort", number] => self.propose(Maintenance::AbortJob { job: job(number) }).await?,
            [kind @ ("fold" | "compact")] => {
                for tablet in tablets {
                    let files = tablet.files.keys().copied().filter(|_| kind == "compact").collect();
                    let job = self.begin(tablet.id, kind == "fold", files).await?.expect("the inputs are free");
                    self.publish(job).await?;
                }
            }
            ["begin", "split"] => {
                self.propose(Maintenance::BeginSplit {
                    tablet: tablets[0].id,
                    split_ranges: tablets[0].hashes.divide(2),
                })
                .await?;
            }
            ["finish", "split"] => self.propose(Maintenance::FinishSplit { tablet: tablets[0].id }).await?,

            ["checkpoint"] => {
                let silt_fold::Context { log, delta, store, .. } = &cluster.client;
                let state = log.checkpoint_state(log.propose(Maintenance::BeginCheckpoint).await?.lsn).await?;
                let (checkpoint, mut saved) = (silt_delta::checkpoint::write(delta, store, state).await?, None);
                let (fence, last) = (cluster.client.fence(), snapshot.catalog.checkpoint.as_ref());
                let checkpoint = fence.confirm_checkpoint(checkpoint, last, &Default::default()).await?;
                while let Some(at) = log.snapshot().await?.catalog.oldest_unsaved_pin() {
                    saved = Some(save_pin(&cluster.client, at, &checkpoint, saved, &Default::default(), 0).await?);
                }
                fence.finish_checkpoint(checkpoint).await?;
            }
            ["horizon"] => {
                self.propose(Maintenance::RaiseHorizon { to: snapshot.lsn }).await?;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            ["collect"] => {
                if let Some(through) = Collector::new(&cluster.client).collect_retired(None).await? {
                    self.propose(Maintenance::ForgetRetired { through }).await?;
                }
                Collector::new(&self.cluster.client)
                    .sweep(&ObjectName::epoch_prefix(snapshot.catalog.epoch), None)
                    .await?;
            }
            ["restart", prefix] => {
                self.cluster.machines.restart(prefix.trim_start_matches("all")).await;
                self.cluster.await_up().await;
            }
            ["days", days] => tokio::time::sleep(DAY / TIME_SCALE * days.parse().unwrap()).await,
            ["jump", days] => cluster.machines.jump_clocks(DAY * days.parse().unwrap()),
            ["lose", file, "bitmap"] => {
                let bitmap = file_named(&snapshot.catalog, file).bitmap.clone().unwrap();
                cluster.client.store.delete(&[bitmap.extent.object]).await?;
            }

            ["snapshot", name] => drop(self.moments.insert(name.into(), table.now(cluster).await)),
            ["pin", name] => {
                self.moments.insert(name.into(), table.now(cluster).await);
                let (at, holder) = (self.moments[name].snapshot.lsn, self.cluster.client.name.clone());
                self.propose(Maintenance::Pin { at, holder }).await?;
            }
            ["unpin"] => self.propose(Maintenance::Unpin(snapshot.catalog.pins.keys().copied().collect())).await?,
            ["scan"] => self.scan(&self.table.now(&self.cluster).await).await?,
            ["scan", name] => self.scan(&self.moments[name].clone()).await?,
            ["parts"] => self.print_parts().await?,
            ["objects"] => self.print_objects().await,
            _ => panic!("{words:?} is not a command"),
        }
        Ok(())
    }

    async fn propose(&self, command: Maintenance) -> Result<()> {
        self.cluster.client.log.propose(command).await.map(drop)
    }

    async fn begin(&mut self, tablet: TabletId, folds_delta: bool, files: Vec<FileId>) -> Result<Option<JobId>> {
        let plan = JobPlan { tablet, folds_delta, scope: Default::default(), files, runner: "delta-1".into() };
        let accepted = self.cluster.client.log.propose(Maintenance::BeginJobs(vec![plan])).await?;
        let Some(job) = accepted.jobs().next() else { return Ok(None) };
        self.runners.insert(job.id, Runner { catalog: self.cluster.snapshot().await.catalog, output: None });
        Ok(Some(job.id))
    }

    /// A runner reads the catalog when it starts. If the job has been closed, pretend that it started before that.
    async fn upload(&mut self, id: JobId) -> Result<Arc<JobOutput>> {
        let latest = self.cluster.snapshot().await.catalog;
        let Runner { catalog: at_begin, output } = self.runners.get_mut(&id).unwrap();
        let catalog = if latest.jobs.contains_key(&id) { &latest } else { &*at_begin };
        let request = RunJob { job: id, input_bytes: 0, file_bytes: 1 << 20, is_thorough: true };
        Ok(output
            .insert(Arc::new(write_output(&self.cluster.client, catalog, &catalog.jobs[&id], request).await?))
            .clone())
    }

    async fn publish(&mut self, job: JobId) -> Result<()> {
        let output = match self.runners[&job].output.clone() {
            Some(output) => output,
            None => self.upload(job).await?,
        };
        self.propose(Maintenance::AnnounceOutput { job, output }).await?;
        self.propose(Maintenance::Swap { job }).await
    }

    async fn scan(&mut self, moment: &Moment) -> Result<()> {
        let show = |row: &Row| {
            let columns = moment.model.schema.columns.iter().filter_map(|column| match &row[&column.id] {
                Value::Null => None,
                Value::Int(key) if column.name == "k" => Some(format!("k{key}")),
                Value::Int(int) => Some(format!("{}={int}", column.name)),
                Value::Float(float) => Some(format!("{}={float:?}", column.name)),
                Value::Decimal(_) | Value::Numeric(_) => unreachable!("no story has decimals"),
                Value::Bytes(bytes) => Some(format!("{}={}", column.name, String::from_utf8_lossy(bytes))),
            });
            { columns }.join(" ")
        };
        let rows = moment.check(&self.cluster).await?;
        self.printed.push(if rows.is_empty() {
            "no rows".into()
        } else {
            rows.iter().map(|(_, row)| show(row)).join(", ")
        });
        Ok(())
    }

    async fn print_parts(&mut self) -> Result<()> {
        let snapshot = self.cluster.snapshot().await;
        for view in self.cluster.client.delta.describe(&snapshot.catalog, self.table.id, snapshot.lsn, &[]).await? {
            let counts = |counts: &[(u32, &str)]| {
                counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{what}={count}")).join(" ")
            };
            let files = snapshot.catalog.tablets[&view.tablet].files.values().map(|file| {
                let (dead, published, markers) = (view.dead_in(file), file.published_dead(), file.index.markers);
                let counts =
                    counts(&[(file.rows, "rows"), (dead, "dead"), (published, "published"), (markers, "markers")]);
                format!("{} ({counts})", file.id)
            });
            let chunks = view
                .chunks
                .iter()
                .map(|chunk| format!("chunk ({})", counts(&[(chunk.rows, "rows"), (chunk.dead, "dead")])));
            self.printed.push(format!("tablet {}: {}", view.tablet, files.chain(chunks).join(", ")).trim_end().into());
        }
        Ok(())
    }

    /// Those of jobs, as `job.extension`.
    async fn print_objects(&mut self) {
        let names = self.cluster.objects().await.into_iter().filter_map(|name| match name.publisher()? {
            Publisher::Job(job) => Some(format!("{job}.{}", name.as_str().rsplit('.').next()?)),
            Publisher::Checkpoint { .. } => None,
        });
        self.printed.push(format!("objects: {}", names.sorted().join(" ")).trim_end().into());
    }
}

fn file_named<'a>(catalog: &'a Catalog, name: &str) -> &'a File {
    let mut files = catalog.tablets.values().flat_map(|tablet| tablet.files.values());
    files.find(|file| file.id.to_string() == name).unwrap_or_else(|| panic!("there is no file {name}"))
}

fn writes(verb: &str, words: &[&str], schema: &Schema) -> Vec<Write> {
    let write = |change: &str| {
        let pairs = change.split_whitespace().map(|word| word.split_once('=').unwrap_or(word.split_at(1)));
        let values = pairs.map(|(name, text)| (schema.column_named(name).unwrap().id, value(text))).collect();
        match verb {
            "upsert" => Write::Upsert(values),
            "merge" => Write::Merge(values),
            _ => Write::Delete(values),
        }
    };
    words.join(" ").split(',').map(write).collect()
}

fn value(text: &str) -> Value {
    let text_value = || Value::Bytes(text.to_owned().into());
    text.parse().map(Value::Int).or_else(|_| text.parse().map(Value::Float)).unwrap_or_else(|_| text_value())
}
