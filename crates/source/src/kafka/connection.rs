//! A connection to one of Kafka's brokers. It has one request in flight at most.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{
    ApiVersionsRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use silt_core::{Error, Result};

use super::sasl::ScramLogin;
use crate::address::OriginAddress;
use crate::socket::{MAX_MESSAGE_BYTES, OriginSocket, broken};
use crate::tls::UNVERIFIED;

/// Any of Kafka's errors may pass, as a leader is elected or a right is granted.
pub(super) fn check(code: i16) -> Result<()> {
    ResponseError::try_from_code(code).map_or(Ok(()), |error| Err(Error::retry(format!("Kafka says: {error}"))))
}

fn not_kafka() -> Error {
    broken("the server is not Kafka, or it needs TLS")
}

pub(super) struct BrokerConnection {
    socket: OriginSocket,
    versions: Vec<ApiVersion>,
    requests: i32,
}

impl BrokerConnection {
    pub async fn open(socket: OriginSocket, address: &OriginAddress, mechanism: Option<&'static str>) -> Result<Self> {
        let mut connection = Self { socket, versions: Vec::new(), requests: 0 };
        connection.versions = connection.ask_in(0, &ApiVersionsRequest::default()).await?.api_keys;
        if let Some(mechanism) = mechanism {
            connection
                .log_in(address, mechanism)
                .await
                .map_err(|error| error.context(format!("logging in by {mechanism}")))?;
        }
        Ok(connection)
    }

    async fn log_in(&mut self, address: &OriginAddress, mechanism: &'static str) -> Result<()> {
        let OriginAddress { user, password, .. } = address;
        check(self.ask(1..=1, &SaslHandshakeRequest::default().with_mechanism(mechanism.into())).await?.error_code)?;
        match ScramLogin::new(mechanism, user)? {
            Some(scram) => {
                let challenge = self.authenticate(scram.greeting()).await?;
                let (proof, expected) = scram.answer(&challenge, password)?;
                let is_genuine = self.authenticate(proof).await? == expected;
                if is_genuine { Ok(()) } else { Err(broken("the server does not know the password")) }
            }
            None if self.socket.is_verified(address).await? => {
                self.authenticate(format!("\0{user}\0{password}")).await.map(drop)
            }
            None => Err(broken(UNVERIFIED)),
        }
    }

    async fn authenticate(&mut self, message: String) -> Result<Bytes> {
        let reply = self.ask(0..=1, &SaslAuthenticateRequest::default().with_auth_bytes(message.into())).await?;
        check(reply.error_code).map(|()| reply.auth_bytes)
    }

    /// The latest of these versions of a request that the broker knows.
    pub fn version_of<R: Request>(&self, known: RangeInclusive<i16>) -> Result<i16> {
        let theirs = self.versions.iter().find(|api| api.api_key == R::KEY);
        let shared =
            theirs.and_then(|api| known.rev().find(|version| (api.min_version..=api.max_version).contains(version)));
        shared.ok_or_else(|| {
            Error::unsupported(format!("Kafka has no version of its request {} that Silt knows", R::KEY))
        })
    }

    pub async fn ask<R: Request>(&mut self, versions: RangeInclusive<i16>, request: &R) -> Result<R::Response> {
        self.ask_in(self.version_of::<R>(versions)?, request).await
    }

    async fn ask_in<R: Request>(&mut self, version: i16, request: &R) -> Result<R::Response> {
        self.requests = self.requests.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.requests)
            .with_client_id(Some("silt".into()));
        let mut out = BytesMut::zeroed(4);
        header.encode(&mut out, R::header_version(version)).map_err(Error::internal)?;
        request.encode(&mut out, version).map_err(Error::internal)?;
        let length = out.len() as u32 - 4;
        (&mut out[..4]).put_u32(length);
        self.socket.send(&out).await?;
        let mut reply = self.receive().await?;
        ResponseHeader::decode(&mut reply, R::Response::header_version(version)).map_err(|_| not_kafka())?;
        R::Response::decode(&mut reply, version).map_err(|_| not_kafka())
    }

    async fn receive(&mut self) -> Result<Bytes> {
        while self.socket.received.len() < 8 {
            self.socket.fill().await?;
        }
        let length = self.socket.received.get_u32() as usize;
        if length > MAX_MESSAGE_BYTES || !self.socket.received.starts_with(&self.requests.to_be_bytes()) {
            return Err(not_kafka());
        }
        self.socket.take(length).await
    }
}
