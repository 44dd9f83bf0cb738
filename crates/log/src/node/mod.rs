#![allow(unused)]
use crate::*;
use futures::future::BoxFuture;
use silt_core::{
    catalog::{Member, MemberState},
    *,
};
use silt_host::{Host, rpc::Routes};

use tokio::sync::watch;

#[derive(Clone)]
pub struct LogNode {}

impl LogNode {
    /// Serve `routes` and run the future. It ends only if the node must stop, and dropping it is a crash.
    ///
    /// `join` has the addresses of all the log nodes, with or without this one. The node sends its own heartbeats.
    pub fn start(
        host: Host,
        store: silt_store::Store,
        me: Member,
        join: Vec<String>,
        settings: Settings,
        routes: &mut Routes,
    ) -> (Self, BoxFuture<'static, Result<()>>) {
        todo!()
    }
    /// `Starting` until it has caught up, then `Up`.
    pub fn state(&self) -> MemberState {
        todo!()
    }
    /// Whether this node believes that it leads.
    pub fn leading(&self) -> watch::Receiver<bool> {
        todo!()
    }
}
