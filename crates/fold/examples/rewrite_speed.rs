//! How fast one core rewrites rows of about 200 bytes: `cargo run --release -p silt-fold --example rewrite_speed`.
//!
//! The rows are orders in the order of their changes, most of them recent. They are rewritten twice: as the unsorted
//! chunks of a fold, and as the sorted runs of a compaction.

use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use silt_core::ColumnType::{BigInt, Int, Text, Timestamp};
use silt_core::catalog::{File, Job};
use silt_core::{ColumnId, Datum, Epoch, Extent, HashRange, JobId, Lsn, Result, Schema, TabletId, UnixMillis};
use silt_fold::FoldSettings;
use silt_fold::rewrite::{Rewrite, SortedBlock, SortedRun};
use silt_host::simulated::World;
use silt_part::{BLOCK_ROWS, FileLayout, Vector, VectorBuilder};
use silt_store::Store;
use tokio::time::Instant;

/// As in the server.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const FOLDS: u32 = 6;
const CHUNKS_PER_FOLD: u32 = 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (schema, world) = (Arc::new(schema()), World::new(0));
    let (host, store) =
        (world.host("node", &world.disk()), Store::new(Arc::new(InMemory::new()), world.random.clone()));
    let job = Arc::new(Job {
        id: JobId(1),
        tablet: TabletId(1),
        begun: Lsn(1),
        begun_at: UnixMillis(0),
        steady_time: None,
        folds_delta: true,
        scope: Default::default(),
        files: vec![],
        schema: schema.clone(),
        split_ranges: vec![HashRange::ALL],
        runner: "node".into(),
        output: None,
    });
    let settings = Arc::new(FoldSettings::default());
    let rewrite = async |runs| {
        let mut rewrite = Rewrite::new((&*job).into(), Epoch(1), 64 << 20, &host, store.clone(), settings.clone());
        rewrite.merge(runs).await?;
        rewrite.finish().await
    };
    let folds = (0..FOLDS * CHUNKS_PER_FOLD).map(|serial| chunk(&schema, serial)).collect_vec();
    let (started, mut files) = (Instant::now(), Vec::new());
    for chunks in folds.chunks(CHUNKS_PER_FOLD as usize) {
        files.extend(
            rewrite(chunks.iter().map(|chunk| SortedRun::of([sorted_block(&schema, chunk.clone())])).collect()).await?,
        );
    }
    report("fold", started, &files);

    let (started, mut runs) = (Instant::now(), Vec::new());
    for file in &files {
        runs.push(read(&store, schema.clone(), file).await?);
    }
    report("compaction", started, &rewrite(runs).await?);
    Ok(())
}

fn report(what: &str, started: Instant, files: &[Arc<File>]) {
    let per_row = |total: f64| total / files.iter().map(|file| f64::from(file.rows)).sum::<f64>();
    let nanos = per_row(started.elapsed().as_nanos() as f64);
    let parquet = per_row(files.iter().map(|file| file.size_bytes() as f64).sum());
    let index = per_row(files.iter().map(|file| file.index.size_bytes as f64).sum());
    println!("{what:<10} {nanos:5.0} ns, {parquet:.1} bytes of Parquet and {index:.1} of index for each row written");
}

/// A fifth of every input is dead.
fn sorted_block(schema: &Schema, vectors: Vec<Vector>) -> SortedBlock {
    let live = (0..vectors[0].len() as u32).filter(|row| row % 5 != 0).collect();
    SortedBlock::new(schema, vectors, live)
}

async fn read(store: &Store, schema: Arc<Schema>, file: &File) -> Result<SortedRun> {
    let Extent { object, bytes: footer } = file.footer.as_ref().expect("it has rows");
    let bytes = store.get(object).await?;
    let slice = move |range: std::ops::Range<u64>| bytes.slice(range.start as usize..range.end as usize);
    let layout = FileLayout::parse(slice(footer.clone()), file.footer_checksum)?;
    let count = layout.blocks();
    let inputs = (0..count).map(move |block| {
        let vector = |id| layout.decode(block, id, slice(layout.byte_range(block, id).expect("it has every column")));
        Ok(sorted_block(&schema, schema.columns.iter().map(|column| vector(column.id)).try_collect()?))
    });
    Ok(SortedRun { inputs: stream::iter(inputs).boxed(), count })
}

/// The columns after the key and the time, and how many values each takes.
const NUMBERS: [i64; 9] = [800, 1_000_000, 200, 20_000, 10, 10_000, 500, 1 << 32, 1 << 31];
const WORDS: [u32; 6] = [60, 6, 8, 20, 6, 500];

fn schema() -> Schema {
    let types = [&[BigInt, Timestamp][..], &[Int; 7], &[BigInt; 2], &[Text; 8]].concat();
    let names = (0..types.len()).map(|index| format!("c{index}")).collect_vec();
    let schema = Schema::new(&names.iter().map(String::as_str).zip(types).collect_vec(), 1);
    Schema { order_by: vec![ColumnId(2)], ..schema }
}

fn chunk(schema: &Schema, serial: u32) -> Vec<Vector> {
    let mut random = StdRng::seed_from_u64(serial.into());
    let mut columns = schema.columns.iter().map(|column| VectorBuilder::new(column.ty.class())).collect_vec();
    for change in (0..BLOCK_ROWS).map(|row| i64::from(serial * BLOCK_ROWS + row)) {
        let order = change - (random.random::<f64>().powi(4) * 2e7) as i64;
        let numbers = NUMBERS.map(|values| random.random_range(0..values));
        let player = numbers[1];
        let address =
            format!("{} Lantern Street, flat {}, Port Ellery {player:06}, Northern Reach", player % 977, player % 89);
        let words = WORDS.map(|values| format!("word-{}", random.random_range(0..values)));
        let receipt = format!("{:032x}", random.random::<u128>());
        let key_and_time = [order << 22 | change, 1_700_000_000_000_000 + order * 13_889];
        let texts = words.iter().chain([&address, &receipt]).map(|text| Datum::Bytes(text.as_bytes()));
        let row = key_and_time.into_iter().chain(numbers).map(Datum::Int).chain(texts);
        columns.iter_mut().zip(row).for_each(|(column, datum)| column.push(datum));
    }
    columns.iter().map(VectorBuilder::finish).collect()
}
