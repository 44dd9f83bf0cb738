//! What the coordinator of a gather and its workers send to each other.
//!
//! [`RunAssignment`] carries the plan and the rows to scan, and its reply carries the result. That is the whole
//! exchange, unless the result is longer than one [page](super::pages). Then the coordinator asks for each further
//! page with [`NextPage`], or says with [`DropPages`] that it wants no more.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::Error;
use silt_host::rpc::{Lane, Request};

use crate::distributed::assignment::Assignment;
use crate::distributed::lease::{AttemptId, TaskId};
use crate::receipt::QueryCost;
use crate::runtime::QueryId;
use crate::settings::QuerySettings;

/// Asks a worker to run a fragment of a plan over its assignment.
#[derive(Serialize, Deserialize)]
pub struct RunAssignment {
    /// Names the memory pool that the work is counted in.
    pub query: QueryId,
    /// Names the lease that the work runs under.
    pub attempt: AttemptId,
    /// Names the result, if it has more than one page.
    pub task: TaskId,
    pub settings: Arc<QuerySettings>,
    pub with_metrics: bool,
    /// Whether the worker should decline rather than read much from the store.
    pub only_if_warm: bool,
    /// The encoded plan, which is the same for every worker.
    pub fragment: Bytes,
    pub assignment: Assignment,
}

impl Request for RunAssignment {
    const METHOD: &'static str = "query.run";
    const LANE: Lane = Lane::Query;
    type Reply = PageReply;
}

/// Asks for the next page of a task's result.
#[derive(Serialize, Deserialize)]
pub struct NextPage(pub TaskId);

impl Request for NextPage {
    const METHOD: &'static str = "query.more";
    const LANE: Lane = Lane::Bulk;
    type Reply = PageReply;
}

/// Stops a task whose further pages are not wanted.
#[derive(Serialize, Deserialize)]
pub struct DropPages(pub TaskId);

impl Request for DropPages {
    const METHOD: &'static str = "query.drop";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub enum PageReply {
    /// The end of the result. If metrics were asked for, `report` is the plan that ran, with its metrics.
    Last { rows: Vec<Bytes>, report: Option<String>, cost: QueryCost },
    /// A page that is not the last.
    Partial { rows: Vec<Bytes> },
    /// The worker could not decode the plan, so the coordinator should run the query alone.
    Undecodable(Error),
    /// The worker was asked to run the assignment only if it is warm, and it is not.
    Declined,
}
