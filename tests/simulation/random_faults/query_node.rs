//! A query node: it runs the clients of one seed, and sends heartbeats.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use silt_core::catalog::Role;
use silt_fold::Context;
use silt_node::Node;
use tokio::task::JoinSet;

use super::clients::{Client, QUERY_NODES, WRITERS, Workload};
use super::history::keep_using_history;
use super::loads::keep_loading;
use super::sql;
use crate::harness::{Equipment, Pins};

pub async fn query_node(equipment: Equipment, workload: Workload) {
    let wired = equipment.node(Role::Query);
    let store_check = wired.check_store();
    tokio::select! {
        biased;
        refusal = store_check => panic!("{} has refused its store: {refusal}", equipment.name),
        () = run_clients(&equipment, wired, workload) => {}
    }
}

async fn run_clients(equipment: &Equipment, wired: Node, workload: Workload) {
    let node = Context { store: wired.store.clone(), ..wired.fold_context(wired.connect().await) };
    let (pins, mut tasks) = (Pins::default(), JoinSet::new());
    // The log node that it first heard from may not know of the tables.
    while node.log.snapshot().await.is_err() {}
    let client = || {
        let random = StdRng::seed_from_u64(node.host.random.next_u64());
        Client { workload: workload.clone(), node: node.clone(), pins: pins.clone(), random }
    };
    if QUERY_NODES.contains(&node.name.as_str()) {
        for writer in 0..WRITERS {
            tasks.spawn(client().keep_writing(writer));
        }
        tasks.spawn(client().keep_reading(Duration::ZERO));
        tasks.spawn(client().keep_reading(Duration::from_secs(4)));
        tasks.spawn(client().keep_taking_snapshots());
    }
    let (mut reader, mut _serving) = (None, None);
    if workload.has_sql {
        let mut routes = node.host.rpc.routes();
        reader = Some(sql::start(wired, node.log.clone(), &workload, &mut routes, &mut tasks).await);
        _serving = Some(equipment.network.serve(&equipment.name, routes));
    } else if workload.has_loads {
        let mut routes = node.host.rpc.routes();
        tasks.spawn(keep_loading(wired, client(), &mut routes));
        _serving = Some(equipment.network.serve(&equipment.name, routes));
    } else if workload.has_history {
        tasks.spawn(keep_using_history(client(), wired.loader(node.log.clone(), 1)));
    }
    pins.keep_reporting(node, reader).await;
}
