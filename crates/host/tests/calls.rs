//! Calls over real sockets.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use silt_core::{Epoch, Error};
use silt_host::rpc::{CallError, Request, Rpc};
use silt_host::tcp::{self, TcpNetwork};
use silt_host::watch;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum Ask {
    Echo(Bytes),
    Fail,
    Hang,
    Panic,
}

impl Request for Ask {
    const METHOD: &'static str = "test.ask";
    type Reply = Bytes;
}

fn node(epoch: u64) -> Rpc {
    let rpc = Rpc::new(Arc::new(TcpNetwork::default()));
    rpc.enter_epoch(Epoch(epoch)).unwrap();
    rpc
}

struct Server {
    address: String,
    hanging: watch::Receiver<bool>,
    task: AbortOnDropHandle<silt_core::Result<()>>,
}

struct Hanging(watch::Sender<bool>);

impl Drop for Hanging {
    fn drop(&mut self) {
        self.0.send_replace(false);
    }
}

async fn serve(address: &str) -> Server {
    let (mut routes, hanging) = (node(1).routes(), watch::Sender::new(false));
    routes.on(&hanging, |hanging, ask: Ask| async move {
        match ask {
            Ask::Echo(bytes) => Ok(bytes),
            Ask::Fail => Err(Error::over_budget("full")),
            Ask::Hang => {
                hanging.send_replace(true);
                let _hanging = Hanging(hanging);
                std::future::pending().await
            }
            Ask::Panic => panic!("as asked"),
        }
    });
    let listener = TcpListener::bind(address).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let task = AbortOnDropHandle::new(tokio::spawn(tcp::serve(listener, routes, Default::default())));
    Server { address, hanging: hanging.subscribe(), task }
}

async fn echo(rpc: &Rpc, address: &str, size_bytes: usize) {
    let bytes = Bytes::from_iter((0..size_bytes).map(|at| ((at + size_bytes) % 251) as u8));
    assert!(rpc.call(address, &Ask::Echo(bytes.clone()), PATIENCE).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_caller_can_tell_a_request_that_never_left_from_one_that_may_have_taken_effect() {
    let (Server { address, task: _task, .. }, rpc) = (serve("127.0.0.1:0").await, node(1));
    assert_eq!(rpc.call(&address, &Ask::Fail, PATIENCE).await, Err(CallError::Refused(Error::over_budget("full"))));
    assert!(matches!(rpc.call(&address, &Ask::Hang, Duration::from_millis(50)).await, Err(CallError::Lost(_))));
    assert!(matches!(
        timeout(PATIENCE, rpc.call(&address, &Ask::Panic, 2 * PATIENCE)).await,
        Ok(Err(CallError::Lost(_)))
    ));
    assert!(matches!(rpc.call("127.0.0.1:1", &Ask::Fail, PATIENCE).await, Err(CallError::NotSent(_))));
    assert!(matches!(node(2).call(&address, &Ask::Echo(Bytes::new()), PATIENCE).await, Err(CallError::Refused(_))));
    echo(&rpc, &address, 7).await;
}

#[tokio::test]
async fn messages_of_every_size_share_a_connection_and_small_ones_pass_large_ones() {
    let (server, rpc) = (serve("127.0.0.1:0").await, node(1));
    let around_whole_pieces = [128 << 10, 256 << 10].into_iter().flat_map(|size| size - 20..=size);
    join_all((0..5000).chain(around_whole_pieces).map(|size| echo(&rpc, &server.address, size))).await;
    // The one that loses is abandoned half way.
    tokio::select! {
        biased;
        () = echo(&rpc, &server.address, 32 << 20) => panic!("the small one waited"),
        () = echo(&rpc, &server.address, 1) => {}
    }
    echo(&rpc, &server.address, 1 << 20).await;
}

#[tokio::test]
async fn a_call_ends_with_its_caller_or_its_server_and_the_next_connects_again() {
    let (mut server, rpc) = (serve("127.0.0.1:0").await, node(1));
    tokio::select! {
        outcome = rpc.call(&server.address, &Ask::Hang, PATIENCE) => panic!("{outcome:?}"),
        _ = server.hanging.wait_for(|&hanging| hanging) => {}
    }
    timeout(PATIENCE, server.hanging.wait_for(|&hanging| !hanging)).await.unwrap().unwrap();

    let stop = async {
        server.hanging.wait_for(|&hanging| hanging).await.unwrap();
        server.task.abort();
    };
    let (outcome, ()) = tokio::join!(timeout(PATIENCE, rpc.call(&server.address, &Ask::Hang, 2 * PATIENCE)), stop);
    assert!(matches!(outcome, Ok(Err(CallError::Lost(_)))));
    let successor = serve(&server.address).await;
    echo(&rpc, &successor.address, 7).await;
}

#[tokio::test]
async fn a_silent_peer_is_given_up_but_a_slow_answer_is_not() {
    let (server, rpc, wait) = (serve("127.0.0.1:0").await, node(1), Duration::from_secs(9));
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent = paused.local_addr().unwrap().to_string();
    let (slow, silent) =
        tokio::join!(rpc.call(&server.address, &Ask::Hang, wait), rpc.call(&silent, &Ask::Hang, PATIENCE));
    assert!(matches!(slow, Err(CallError::Lost(why)) if why.contains("did not answer")));
    assert!(matches!(silent, Err(CallError::Lost(why)) if why.contains("silent")));
}
