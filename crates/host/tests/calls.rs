//! A caller can tell a request that never left from one that may have taken effect.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use silt_core::{Epoch, Error};
use silt_host::grpc::{self, GrpcNetwork};
use silt_host::rpc::{CallError, Lane, Network, PREAMBLE, Request, Routes, Rpc};
use tokio::io::{AsyncReadExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::timeout;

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

/// Only a unary call knows its caller.
#[derive(Serialize, Deserialize)]
struct IsStreamed;

impl Request for IsStreamed {
    const METHOD: &'static str = "test.is_streamed";
    type Reply = bool;
}

#[tokio::test]
async fn frequent_calls_share_a_stream_and_end_in_the_same_ways() {
    let (mut routes, (hanging, mut hung)) = (node(1).routes(), mpsc::unbounded_channel());
    routes.on(&(), |(), IsStreamed| async { Ok(grpc::caller().is_none()) });
    routes.on(&hanging, |hanging, ask: Ask| async move {
        match ask {
            Ask::Echo(number) => Ok(number),
            Ask::Fail => panic!("on purpose"),
            Ask::Hang => {
                let (_running, dropped) = oneshot::channel::<()>();
                hanging.send(dropped).unwrap();
                std::future::pending().await
            }
        }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (served, address) = (listener.local_addr().unwrap(), &relay.local_addr().unwrap().to_string());
    tokio::spawn(grpc::serve(listener, routes, Default::default()));
    let relay = tokio::spawn(async move {
        let (mut caller, _) = relay.accept().await.unwrap();
        copy_bidirectional(&mut caller, &mut TcpStream::connect(served).await.unwrap()).await
    });
    let (rpc, patience) = (&node(1), Duration::from_secs(60));
    timeout(patience, async { while !rpc.call(address, &IsStreamed, patience).await.unwrap() {} }).await.unwrap();

    let others = async {
        let dropped = hung.recv().await.unwrap();
        let echo = async |number| assert_eq!(rpc.call(address, &Ask::Echo(number), patience).await, Ok(number));
        join_all((0..1000).map(echo)).await;
        assert!(matches!(rpc.call(address, &Ask::Fail, patience).await, Err(CallError::Lost(_))));
        Some(dropped)
    };
    let dropped = tokio::select! {
        outcome = rpc.call(address, &Ask::Hang, patience) => panic!("{outcome:?}"),
        Some(dropped) = others => dropped,
    };
    assert!(timeout(patience, dropped).await.is_ok(), "the handler of a call that was given up still runs");

    let (broken, ()) = tokio::join!(rpc.call(address, &Ask::Hang, patience), hung.recv().map(|_| relay.abort()));
    assert!(matches!(&broken, Err(CallError::Lost(why)) if why.starts_with("lost")), "{broken:?}");
}

#[derive(Serialize, Deserialize)]
struct AskForMuch;

impl Request for AskForMuch {
    const METHOD: &'static str = "test.ask_for_much";
    type Reply = String;
}

/// The call goes through a relay that stops reading in the middle of the reply, as a paused process does.
#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux closes the connection")]
async fn a_reply_is_given_up_if_its_caller_stops_reading() {
    let (mut routes, room) = (node(1).routes(), Arc::new(Semaphore::new(1)));
    routes.on(&room, |room, _: AskForMuch| async move {
        grpc::keep_until_sent(room.acquire_owned().await.unwrap());
        Ok("x".repeat(32 << 20))
    });
    let (listener, relay) = (TcpListener::bind("127.0.0.1:0").await, TcpListener::bind("127.0.0.1:0").await);
    let (listener, relay, socket) = (listener.unwrap(), relay.unwrap(), TcpSocket::new_v4().unwrap());
    let (address, relayed) = (listener.local_addr().unwrap(), relay.local_addr().unwrap().to_string());
    tokio::spawn(grpc::serve(listener, routes, Default::default()));
    tokio::spawn(async move { node(1).call(&relayed, &AskForMuch, Duration::from_secs(600)).await });

    socket.set_recv_buffer_size(1 << 16).unwrap();
    let (mut caller, _) = relay.accept().await.unwrap();
    let mut server = socket.connect(address).await.unwrap();
    let ((mut from_caller, mut to_caller), (from_server, mut to_server)) = (caller.split(), server.split());
    let mut from_server = from_server.take(1 << 20);
    tokio::select! {
        _ = copy(&mut from_caller, &mut to_server) => {}
        _ = copy(&mut from_server, &mut to_caller) => {}
    }
    assert!(timeout(Duration::from_secs(60), room.acquire()).await.is_ok(), "the reply still has its room");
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
