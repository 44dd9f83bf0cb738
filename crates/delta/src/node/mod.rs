#![allow(unused)]
use crate::Settings;
use silt_core::catalog::{Catalog, Member};
use silt_core::{Lsn, Result};
use silt_host::{Host, rpc::Routes};
use silt_log::{Feed, LogClient, Report};
use silt_store::Store;
use std::{convert::Infallible, sync::Arc};

/// What a delta node needs of the log. A test can stand in for it.
pub trait LogFeed: Send + Sync + 'static {
    /// A recent catalog.
    fn catalog(&self) -> Arc<Catalog>;
    /// What comes after `after`. Waits a little if there is nothing yet.
    fn follow(&self, after: Lsn) -> impl Future<Output = Result<Feed>> + Send;
    /// Sends heartbeats until it is dropped.
    fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> impl Future<Output = Infallible> + Send;
}

impl LogFeed for LogClient {
    fn catalog(&self) -> Arc<Catalog> {
        self.latest().catalog
    }
    async fn follow(&self, after: Lsn) -> Result<Feed> {
        self.follow(after).await
    }
    async fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> Infallible {
        self.keep_reporting(report).await
    }
}

#[derive(Clone)]
pub struct DeltaNode {}

impl DeltaNode {
    /// Adds the node's handlers to `routes`. The future does the rest, and dropping it is a crash.
    pub fn start<L: LogFeed>(
        host: &Host,
        store: Store,
        log: L,
        member: Member,
        settings: Settings,
        routes: &mut Routes,
    ) -> (Self, impl Future<Output = Infallible> + Send + use<L>) {
        (Self {}, std::future::pending())
    }
    /// Whether it has caught up with the log, for every tablet that is placed on it.
    pub fn is_up(&self) -> bool {
        todo!()
    }
    /// Every tablet that it holds has applied this much.
    pub fn applied(&self) -> Lsn {
        todo!()
    }
}
