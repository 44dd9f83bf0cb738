//! Encodes and decodes Silt's own operators, so that a plan can be sent to a worker.
//!
//! A new operator needs a variant of [`Operator`], and an arm in each direction. Without them, a plan that has the
//! operator runs on the coordinator alone.

use std::sync::Arc;

use datafusion::common::{Result, not_impl_err};
use datafusion::execution::{FunctionRegistry, SessionState, TaskContext};
use datafusion::logical_expr::{AggregateUDF, HigherOrderUDF, ScalarUDF};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use serde::{Deserialize, Serialize};
use silt_core::{Error, NodeName};
use silt_scan::fused::FusedExec;
use silt_scan::join_output::JoinOutputExec;
use silt_scan::known_order::KnownOrderExec;
use silt_scan::leaf::{ScanExec, ScanSpec};
use silt_scan::reader::TableReader;
use silt_sql::error::to_datafusion;

use super::assignment::Assignment;
use super::task_root::TaskRootExec;
use super::top_groups::{HeadsExec, Ranking};
use crate::sorts::ExternalSortExec;
use crate::windows::{CountedWindowExec, LeadersExec, WantedPlaces};

#[derive(Debug)]
pub struct Codec {
    pub reader: TableReader,
    /// A gather's task looks its functions up here, so that its context needs no copy of them all. A stage has them in
    /// its session, and never asks.
    pub functions: Arc<SessionState>,
    pub divided: DividedScan,
}

/// The one scan of a gather's fragment whose slices differ from node to node. They travel beside the fragment, so that
/// the fragment is encoded only once.
#[derive(Debug)]
pub enum DividedScan {
    /// The plan is a stage, whose scans carry their own slices.
    None,
    /// This scan is encoded without its slices.
    Encoding(Arc<ScanSpec>),
    /// The scan is decoded with the slices of this assignment, on this node.
    Decoding(Assignment, NodeName),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Operator {
    Scan {
        spec: Arc<ScanSpec>,
        assigned_to: Option<NodeName>,
    },
    DividedScan(Box<ScanSpec>),
    TaskRoot,
    Yield,
    Fused,
    CountedWindow,
    Heads(Ranking),
    /// Its order, if it claims one, is encoded as a sort of no rows.
    KnownOrder(Option<Vec<u8>>),
    /// It is encoded as the same sort of no rows.
    ExternalSort(Vec<u8>),
    /// Its order is encoded as a sort of no rows.
    Leaders(Vec<u8>, WantedPlaces),
}

impl PhysicalExtensionCodec for Codec {
    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        out: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let operator = if let Some(scan) = node.downcast_ref::<ScanExec>() {
            match &self.divided {
                DividedScan::Encoding(spec) if Arc::ptr_eq(spec, scan.spec()) => {
                    Operator::DividedScan(spec.of(Vec::new()).into())
                }
                _ => Operator::Scan { spec: scan.spec().clone(), assigned_to: scan.assigned_to().cloned() },
            }
        } else if node.is::<TaskRootExec>() {
            Operator::TaskRoot
        } else if node.is::<JoinOutputExec>() {
            Operator::Yield
        } else if node.is::<FusedExec>() {
            Operator::Fused
        } else if node.is::<CountedWindowExec>() {
            Operator::CountedWindow
        } else if let Some(heads) = node.downcast_ref::<HeadsExec>() {
            Operator::Heads(heads.ranking)
        } else if let Some(known) = node.downcast_ref::<KnownOrderExec>() {
            let sort = known.order().map(|order| SortExec::new(order.clone(), Arc::new(EmptyExec::new(node.schema()))));
            let encoded = sort.map(|sort| physical_plan_to_bytes_with_extension_codec(Arc::new(sort), self));
            Operator::KnownOrder(encoded.transpose()?.map(Vec::from))
        } else if let Some(sort) = node.downcast_ref::<ExternalSortExec>() {
            let sort = sort.describe(Arc::new(EmptyExec::new(node.schema())));
            Operator::ExternalSort(physical_plan_to_bytes_with_extension_codec(Arc::new(sort), self)?.into())
        } else if let Some(leaders) = node.downcast_ref::<LeadersExec>() {
            let sort = SortExec::new(leaders.order.clone(), Arc::new(EmptyExec::new(node.schema())));
            Operator::Leaders(physical_plan_to_bytes_with_extension_codec(Arc::new(sort), self)?.into(), leaders.places)
        } else {
            return not_impl_err!("{} cannot be sent to another node", node.name());
        };
        postcard::to_io(&operator, out).map(drop).map_err(|error| to_datafusion(Error::internal(error)))
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let scan = |spec, assigned_to| ScanExec::new(self.reader.clone(), spec, assigned_to);
        match (postcard::from_bytes(bytes), inputs) {
            (Ok(Operator::Scan { spec, assigned_to }), []) => Ok(Arc::new(scan(spec, assigned_to))),
            (Ok(Operator::DividedScan(spec)), []) if let DividedScan::Decoding(assignment, node) = &self.divided => {
                let Assignment { slices, partitions, parts_pruned } = assignment.clone();
                let spec = Arc::new(ScanSpec { slices, partitions, parts_pruned, ..*spec });
                Ok(Arc::new(scan(spec, Some(node.clone())).executed_once()))
            }
            (Ok(Operator::TaskRoot), [input]) => Ok(TaskRootExec::over(input.clone())),
            (Ok(Operator::Yield), [input]) => JoinOutputExec::over(input.clone()),
            (Ok(Operator::Fused), [input]) => Ok(FusedExec::over(input.clone())),
            (Ok(Operator::CountedWindow), [input]) => Ok(CountedWindowExec::over(input.clone())),
            (Ok(Operator::Heads(ranking)), [input]) => Ok(HeadsExec::over(input.clone(), ranking)),
            (Ok(Operator::KnownOrder(None)), [input]) => Ok(KnownOrderExec::over(input.clone(), None)),
            (Ok(Operator::KnownOrder(Some(sort))), [input]) => {
                let sort = physical_plan_from_bytes_with_extension_codec(&sort, context, self)?;
                Ok(KnownOrderExec::over(input.clone(), sort.downcast_ref().map(SortExec::expr).cloned()))
            }
            (Ok(Operator::ExternalSort(sort)), [input])
                if let Some(sort) =
                    physical_plan_from_bytes_with_extension_codec(&sort, context, self)?.downcast_ref() =>
            {
                Ok(ExternalSortExec::like(sort, input.clone()))
            }
            (Ok(Operator::Leaders(sort, places)), [input])
                if let Some(sort) =
                    physical_plan_from_bytes_with_extension_codec(&sort, context, self)?.downcast_ref::<SortExec>() =>
            {
                Ok(LeadersExec::over(input.clone(), sort.expr().clone(), places))
            }
            _ => Err(to_datafusion(Error::corrupt("a plan holds an operator that this node does not know"))),
        }
    }

    fn try_decode_udf(&self, name: &str, _: &[u8]) -> Result<Arc<ScalarUDF>> {
        self.functions.udf(name)
    }

    fn try_decode_udaf(&self, name: &str, _: &[u8]) -> Result<Arc<AggregateUDF>> {
        self.functions.udaf(name)
    }

    fn try_decode_higher_order_function(&self, name: &str, _: &[u8]) -> Result<Arc<HigherOrderUDF>> {
        self.functions.higher_order_function(name)
    }
}
