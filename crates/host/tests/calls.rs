//! A caller can tell a request that never left from one that may have taken effect.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::{Epoch, Error};
use silt_host::grpc::{self, GrpcNetwork};
use silt_host::rpc::{CallError, Lane, Network, PREAMBLE, Request, Routes, Rpc};
use tokio::net::TcpListener;

#[derive(Serialize, Deserialize)]
enum Ask {
    Echo(u32),
    Fail,
    Hang,
}

impl Request for Ask {
    const METHOD: &'static str = "test.ask";
    type Reply = u32;
}

fn node(epoch: u64) -> Rpc {
    let rpc = Rpc::new(Arc::new(GrpcNetwork::default()));
    rpc.enter_epoch(Epoch(epoch)).unwrap();
    rpc
}

#[tokio::test]
async fn every_way_that_a_call_ends() {
    let mut routes = node(1).routes();
    routes.on(&(), |(), ask: Ask| async move {
        match ask {
            Ask::Echo(number) => Ok(number),
            Ask::Fail => Err(Error::over_budget("full")),
            Ask::Hang => std::future::pending().await,
        }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(grpc::serve(listener, routes, Default::default()));

    let (rpc, patience) = (node(1), Duration::from_secs(30));
    assert_eq!(rpc.call(&address, &Ask::Echo(7), patience).await, Ok(7));
    assert_eq!(rpc.call(&address, &Ask::Fail, patience).await, Err(CallError::Refused(Error::over_budget("full"))));
    assert!(matches!(rpc.call(&address, &Ask::Hang, Duration::from_millis(50)).await, Err(CallError::Lost(_))));
    assert!(matches!(rpc.call("127.0.0.1:1", &Ask::Echo(7), patience).await, Err(CallError::NotSent(_))));
    assert!(matches!(node(2).call(&address, &Ask::Echo(7), patience).await, Err(CallError::Refused(_))));
}

/// Passes calls on to a node, and changes the preamble both ways, so that each side takes the other for another build.
struct OtherBuild {
    routes: Routes,
    preamble: Vec<u8>,
}

#[async_trait]
impl Network for OtherBuild {
    async fn exchange(&self, _: &str, method: &str, _: Lane, request: Bytes) -> Result<Bytes, CallError> {
        let disguise = |message: Bytes| Bytes::from([&self.preamble, &message[PREAMBLE.len()..]].concat());
        Ok(disguise(self.routes.answer(method, disguise(request)).await))
    }
}

#[tokio::test]
async fn nodes_of_different_builds_refuse_each_other() {
    let builds = [
        (&b""[..], "data version 1 and protocol version 1"),
        (&[&PREAMBLE[..4], &[0, 1], &PREAMBLE[6..]].concat(), "data version 256"),
        (&[&PREAMBLE[..6], &[0, 1]].concat(), "protocol version 256"),
    ];
    for (preamble, versions) in builds {
        let mut routes = node(1).routes();
        routes.on(&(), |(), _: Ask| async { panic!("the request must not be carried out") });
        let rpc = Rpc::new(Arc::new(OtherBuild { routes, preamble: preamble.to_vec() }));
        let outcome = rpc.call("other", &Ask::Echo(7), Duration::from_secs(30)).await;
        let Err(CallError::Refused(error)) = outcome else { panic!("{outcome:?}") };
        assert!(
            error.is_retry() && error.message.contains(versions) && error.message.contains("same build"),
            "{error}"
        );
    }
}
