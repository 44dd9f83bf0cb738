//! What a join's table takes, and how that is reserved.
//!
//! DataFusion's joins fail if they are refused memory. So all that one will need is reserved for it beforehand, and it then
//! runs with a pool that refuses nothing.

use std::iter::Sum;
use std::ops::Add;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, UnboundedMemoryPool,
};
use datafusion::execution::runtime_env::RuntimeEnv;
use silt_sql::batch_rows::bytes_of_values;

/// The name by which a query's pool knows the memory of joins.
pub const JOIN_CONSUMER: &str = "a join";

/// A join that spills tries to get this fraction of its share even when memory is short, since with less it would crawl.
const FLOOR_FRACTION: usize = 16;
/// A slot of DataFusion's hash table has a hash, a row's number and a control byte.
const SLOT_BYTES: usize = size_of::<(u64, u32)>() + 1;

/// The size of some rows, as the build side of a join.
#[derive(Clone, Copy, Default)]
pub(crate) struct TableSize {
    pub rows: usize,
    pub held_bytes: usize,
    /// What it takes to copy them into one batch. The copy shares the contents of string views.
    pub copied_bytes: usize,
}

impl TableSize {
    pub fn of(batch: &RecordBatch, held_bytes: usize) -> Self {
        let copied = |column: &ArrayRef| match column.data_type() {
            DataType::Utf8View | DataType::BinaryView => column.len() * size_of::<u128>(),
            _ => bytes_of_values(column),
        };
        Self { rows: batch.num_rows(), held_bytes, copied_bytes: batch.columns().iter().map(copied).sum() }
    }

    /// The most that building a table of them takes at any moment.
    pub fn peak_bytes(self, is_hashed: bool) -> usize {
        let index_bytes = (self.rows * 8 / 7).next_power_of_two() * SLOT_BYTES + self.rows * size_of::<u32>();
        self.held_bytes + self.copied_bytes + if is_hashed { index_bytes } else { 0 }
    }
}

impl Add for TableSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            held_bytes: self.held_bytes + other.held_bytes,
            copied_bytes: self.copied_bytes + other.copied_bytes,
        }
    }
}

impl Sum for TableSize {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), Add::add)
    }
}

/// An empty reservation for a join that has another way if it is refused.
pub fn optional_reservation(pool: &Arc<dyn MemoryPool>) -> MemoryReservation {
    MemoryConsumer::new(JOIN_CONSUMER).with_can_spill(true).register(pool)
}

/// The part of its query's memory that one partition of a join works in once it has spilled.
#[derive(Clone)]
pub(crate) struct JoinShare {
    pub pool: Arc<dyn MemoryPool>,
    pub bytes: usize,
}

/// The memory that the table of one bucket may take.
pub(crate) struct Room {
    pub bytes: usize,
    _reserved: [MemoryReservation; 2],
}

impl JoinShare {
    pub fn new(pool: &Arc<dyn MemoryPool>, partitions: usize) -> Self {
        let limit_bytes = if let MemoryLimit::Finite(bytes) = pool.memory_limit() { bytes } else { usize::MAX };
        Self { pool: pool.clone(), bytes: limit_bytes / 2 / partitions.max(1) }
    }

    pub fn floor_bytes(&self) -> usize {
        self.bytes / FLOOR_FRACTION
    }

    /// Reserves as much of `wanted_bytes` as the share and the pool allow. There is room for `batch_bytes` even if they allow
    /// nothing, since every operator holds a batch without reserving it.
    pub fn reserve(&self, batch_bytes: usize, wanted_bytes: usize) -> Room {
        let floor = MemoryConsumer::new(JOIN_CONSUMER).register(&self.pool);
        floor.try_grow(self.floor_bytes().min(wanted_bytes)).ok();

        let extra = optional_reservation(&self.pool);
        let mut bytes = wanted_bytes.min(self.bytes) - floor.size();
        while bytes > 0 && extra.try_grow(bytes).is_err() && bytes > batch_bytes {
            bytes /= 2;
        }
        Room { bytes: batch_bytes.max(floor.size() + extra.size()), _reserved: [floor, extra] }
    }
}

/// A context for a join whose memory has been reserved, and whose inputs are already running.
pub(crate) fn unlimited(context: &TaskContext) -> Arc<TaskContext> {
    let memory_pool = Arc::new(UnboundedMemoryPool::default());
    let runtime = Arc::new(RuntimeEnv { memory_pool, ..RuntimeEnv::clone(&context.runtime_env()) });
    let config = context.session_config().clone();
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(None, String::new(), config, scalar, higher_order, aggregate, window, runtime))
}
