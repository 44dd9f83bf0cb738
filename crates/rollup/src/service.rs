//! Runs the upkeep of a node's rollups, and answers other nodes about them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_cells::CellRun;
use silt_core::{Error, Result};
use silt_host::rpc::Routes;
use silt_host::watch;
use silt_part::Vector;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::context::RollupContext;
use crate::definition::RollupDefinition;
use crate::difference::SumDifference;
use crate::feed::{ChangeFeeds, GatherRows, PullSteps};
use crate::key::RollupKey;
use crate::shard::RollupShard;
use crate::summing::CellRecipe;
use crate::upkeep::Upkeep;
use crate::upkeep::messages::{AskPresence, CopyRuns, Presence, ReadSlice, SliceReply};

/// How long a node that is asked to sum rows waits to hear of their view.
const DECLARATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct RollupService {
    context: Arc<RollupContext>,
    feeds: Arc<ChangeFeeds>,
    running: watch::Sender<BTreeMap<RollupKey, RunningUpkeep>>,
}

struct RunningUpkeep {
    upkeep: Arc<Upkeep>,
    _task: AbortOnDropHandle<()>,
}

impl RollupService {
    pub fn start(context: RollupContext, routes: &mut Routes) -> Arc<Self> {
        let context = Arc::new(context);
        let feeds = Arc::new(ChangeFeeds::new(context.clone()));
        let service = Arc::new(Self { context, feeds, running: watch::Sender::default() });
        routes.on(&service, |service, AskPresence(key)| async move {
            Ok(service.find(key).map_or(Presence::Absent, |upkeep| upkeep.presence()))
        });
        routes.on(&service, |service, request: PullSteps| {
            service.context.clone().spawn_small(async move { service.feeds.serve(request).await })
        });
        routes.on(&service.context, |context, request: GatherRows| {
            let reading = context.clone();
            context.spawn_small(async move { Ok(request.read(&reading).await?.iter().map(Vector::to_bytes).collect()) })
        });
        routes.on(&service, Self::sum);
        routes.on(&service, Self::slice);
        routes.on(&service, Self::copy);
        service
    }

    /// Keeps these rollups from now on, and no others.
    pub fn keep_only(&self, definitions: &BTreeMap<RollupKey, Arc<RollupDefinition>>) {
        self.feeds.declare(definitions.values().flat_map(|it| it.columns.iter().map(|column| (it.table, column))));
        self.running.send_modify(|running| {
            running.retain(|key, _| definitions.contains_key(key));
            for (&key, definition) in definitions {
                running.entry(key).or_insert_with(|| self.start_upkeep(key, definition.clone()));
            }
        });
    }

    fn start_upkeep(&self, key: RollupKey, definition: Arc<RollupDefinition>) -> RunningUpkeep {
        let recipe =
            CellRecipe { layout: definition.layout().clone(), definition, budget: self.context.budget.clone() };
        let upkeep = Arc::new(Upkeep::new(key, recipe, self.context.clone(), self.feeds.clone()));
        RunningUpkeep { _task: AbortOnDropHandle::new(tokio::spawn(upkeep.clone().run())), upkeep }
    }

    pub fn find(&self, key: RollupKey) -> Result<Arc<Upkeep>> {
        let whole = self.running.borrow().get(&whole_of(key)).map(|running| running.upkeep.clone());
        whole.and_then(|whole| whole.shard(key.shard)).ok_or_else(|| Error::retry("a node does not know the rollup"))
    }

    async fn sum(
        self: Arc<Self>,
        SumDifference { rollup, difference, gives_way }: SumDifference,
    ) -> Result<Vec<Bytes>> {
        let mut running = self.running.subscribe();
        timeout(DECLARATION_TIMEOUT, running.wait_for(|running| running.contains_key(&whole_of(rollup)))).await.ok();
        let recipe = self.find(rollup)?.recipe.clone();
        difference.sum(&self.context, recipe, gives_way, |runs| runs.iter().map(CellRun::to_bytes).collect()).await
    }

    async fn slice(self: Arc<Self>, ReadSlice { rollup, table, request }: ReadSlice) -> Result<SliceReply> {
        let upkeep = self.find(rollup)?;
        self.context.spawn_small(async move { upkeep.serve_slice(&table, &request).await }).await
    }

    async fn copy(self: Arc<Self>, CopyRuns { rollup, start }: CopyRuns) -> Result<(Vec<Bytes>, Option<u64>)> {
        let upkeep = self.find(rollup)?;
        self.context.spawn_large(async move { upkeep.serve_copy(start).await }).await
    }
}

fn whole_of(key: RollupKey) -> RollupKey {
    RollupKey { shard: RollupShard::WHOLE, ..key }
}
