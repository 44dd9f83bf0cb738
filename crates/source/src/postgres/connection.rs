//! A connection to PostgreSQL, for SQL and replication alike. Every value comes as text.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use silt_core::{Error, Result};
use tokio::time::timeout;

use crate::address::OriginAddress;
use crate::socket::{CONNECT_TIMEOUT, LEASE, MAX_MESSAGE_BYTES, OriginSocket, broken, malformed, too_long};
use crate::tls::{TlsMode, UNVERIFIED};

pub(crate) const APPLICATION_NAME: &str = "silt";

/// These make the copy and the log spell each value alike and in full, and the server read it back so, whatever the role's own settings are.
const SESSION: [(&str, &str); 16] = [
    ("application_name", APPLICATION_NAME),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("array_nulls", "on"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("statement_timeout", "0"),
    ("default_transaction_read_only", "off"),
    ("standard_conforming_strings", "on"),
    ("lock_timeout", "30s"),
    ("jit", "off"),
    ("max_parallel_workers_per_gather", "0"),
];

/// Finishes what [`SESSION`] begins, and asks for an [`OriginSession`]. Not every version has these timeouts. `money` has no right
/// spelling but the server's, which is only kept from changing within the session.
const FIRST_QUERY: &str = "SELECT pg_postmaster_start_time(), (SELECT stats_reset FROM pg_stat_archiver),
    set_config('lc_monetary', current_setting('lc_monetary'), false),
    (SELECT count(set_config(name, '0', false)) FROM unnest('{idle_session_timeout,transaction_timeout}'::text[]) AS name
        WHERE current_setting(name, true) IS NOT NULL)";

/// It is the same for all connections to one running server.
#[derive(Default, PartialEq)]
pub(crate) struct OriginSession {
    started_at: String,
    /// It changes whenever the server recovers from a crash, since that resets its statistics, but not at a clean restart.
    pub recovered_at: String,
    money_locale: String,
}

/// What is left to read of one message.
pub(crate) struct OriginMessage(pub Bytes);

impl OriginMessage {
    pub fn bytes(&mut self, count: usize) -> Result<Bytes> {
        if count <= self.0.len() { Ok(self.0.split_to(count)) } else { Err(malformed()) }
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.0.try_get_u8().map_err(|_| malformed())
    }

    pub fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| malformed())
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(|_| malformed())
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.0.try_get_u64().map_err(|_| malformed())
    }

    pub fn text(&mut self) -> Result<String> {
        let length = self.0.iter().position(|&byte| byte == 0).ok_or_else(malformed)?;
        Ok(String::from_utf8_lossy(&self.0.split_to(length + 1)[..length]).into_owned())
    }

    /// The next value of a query's row.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }
}

pub(crate) struct OriginConnection {
    pub socket: OriginSocket,
    pub session: OriginSession,
    /// The text of each statement that has been prepared, by the number in its name.
    prepared: Vec<String>,
    /// Whether the server has answered with an error that the same request may well meet again.
    pub has_lasting_error: bool,
}

impl OriginConnection {
    pub async fn for_sql(address: &OriginAddress) -> Result<Self> {
        Box::pin(Self::open(address, "off")).await
    }

    /// It runs SQL too, but takes one of the server's few `max_wal_senders`.
    pub async fn for_replication(address: &OriginAddress) -> Result<Self> {
        Box::pin(Self::open(address, "database")).await
    }

    async fn open(address: &OriginAddress, replication: &str) -> Result<Self> {
        let mode = address.tls.mode();
        let connect = async {
            let (socket, has_tls) = Self::dial(address, mode >= TlsMode::Prefer).await?;
            address.tls.check_enough(has_tls)?;
            let error = match Self::greet(address, socket, has_tls, replication).await {
                Err(error) if mode == TlsMode::Allow || (mode == TlsMode::Prefer && has_tls) => error,
                outcome => return outcome,
            };
            // These two modes try the other way before they give up.
            let (socket, has_tls) = Self::dial(address, !has_tls).await?;
            let second = Self::greet(address, socket, has_tls, replication).await;
            second.map_err(|second| if second == error { error } else { second.context(format!("{error}; and then")) })
        };
        let mut connection: Self =
            timeout(CONNECT_TIMEOUT, connect).await.map_err(|_| broken("there was no answer in 10 s"))??;
        let [started_at, recovered_at, money_locale] = connection.query_one(FIRST_QUERY).await?;
        connection.session = OriginSession { started_at, recovered_at, money_locale };
        Ok(connection)
    }

    /// Also says whether the server has agreed to TLS.
    async fn dial(address: &OriginAddress, asks_for_tls: bool) -> Result<(OriginSocket, bool)> {
        let mut socket = OriginSocket::dial(address).await?;
        if !asks_for_tls {
            return Ok((socket, false));
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.send(&request).await?;
        socket.fill().await?;
        match socket.received.get_u8() {
            answer @ (b'S' | b'N') => Ok((socket, answer == b'S')),
            _ => Err(broken("the server is not PostgreSQL, or cannot take a connection")),
        }
    }

    async fn greet(address: &OriginAddress, socket: OriginSocket, has_tls: bool, replication: &str) -> Result<Self> {
        let OriginAddress { user, database, .. } = address;
        let socket = if has_tls { socket.encrypt(address).await? } else { socket };
        let mut connection =
            Self { socket, session: OriginSession::default(), prepared: Vec::new(), has_lasting_error: false };
        let parameters = [("user", &**user), ("database", &**database), ("replication", replication)];
        let lease = LEASE.as_millis().to_string();
        let mut leases = vec![("idle_in_transaction_session_timeout", &*lease)];
        // This ends a query whose rows are not read. A stream holds no lock, and has the server's `wal_sender_timeout`.
        leases.extend((replication == "off").then_some(("tcp_user_timeout", &*lease)));
        let parameters = parameters.into_iter().chain(SESSION).chain(leases);
        connection.send(|out| frontend::startup_message(parameters, out)).await?;
        connection.log_in(address).await.map(|()| connection)
    }

    async fn log_in(&mut self, address: &OriginAddress) -> Result<()> {
        let password = address.password.as_bytes();
        let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
        loop {
            let (tag, mut body) = self.receive().await?;
            match tag {
                b'Z' => return Ok(()),
                b'K' => continue,
                b'R' => {}
                _ => return Err(malformed()),
            }
            match body.u32()? {
                0 => {}
                3 if self.socket.is_verified(address).await? => {
                    self.send(|out| frontend::password_message(password, out)).await?
                }
                3 => return Err(broken(UNVERIFIED)),
                5 => {
                    let hash = md5_hash(address.user.as_bytes(), password, body.u32()?.to_be_bytes());
                    self.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
                }
                10 => self.send(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)).await?,
                11 => {
                    scram.update(&body.0).map_err(broken)?;
                    self.send(|out| frontend::sasl_response(scram.message(), out)).await?;
                }
                12 => scram.finish(&body.0).map_err(broken)?,
                _ => {
                    return Err(broken(
                        "pg_hba.conf must let this user in by scram-sha-256, md5, cert or trust, or by a plain password over TLS",
                    ));
                }
            }
        }
    }

    async fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<()> {
        let mut out = BytesMut::new();
        write(&mut out).map_err(broken)?;
        self.socket.send(&out).await
    }

    /// The size of the next message, if all of it has arrived.
    fn whole_message(&self) -> Result<Option<usize>> {
        let Some(mut length) = self.socket.received.get(1..5) else { return Ok(None) };
        match length.get_u32() as usize {
            ..4 => Err(malformed()),
            MAX_MESSAGE_BYTES.. => Err(too_long()),
            length => Ok(Some(1 + length).filter(|&size| size <= self.socket.received.len())),
        }
    }

    /// The next message that is not a notice.
    pub async fn receive(&mut self) -> Result<(u8, OriginMessage)> {
        loop {
            match self.take_arrived()? {
                Some(message) => return Ok(message),
                None => self.socket.fill().await?,
            }
        }
    }

    /// The same, if it has arrived.
    pub fn take_arrived(&mut self) -> Result<Option<(u8, OriginMessage)>> {
        loop {
            let Some(size) = self.whole_message()? else { return Ok(None) };
            let message = self.socket.received.split_to(size).freeze();
            let mut body = OriginMessage(message.slice(5..));
            match message[0] {
                b'N' | b'S' => {}
                b'E' => loop {
                    match (body.u8()?, body.text()?) {
                        (b'C', code) => {
                            // A lost connection, a conflict, a shutdown or cancel, a slot in use, a lock, and a lease that has run out.
                            let passing = ["08", "40", "57", "55006", "55P03", "25P03"];
                            self.has_lasting_error = !passing.iter().any(|class| code.starts_with(class));
                        }
                        (b'M', text) => return Err(Error::retry(format!("PostgreSQL says: {text}"))),
                        _ => {}
                    }
                },
                tag => return Ok(Some((tag, body))),
            }
        }
    }

    /// After an error in any statement, the connection must be dropped.
    pub async fn start(&mut self, sql: &str) -> Result<()> {
        self.send(|out| frontend::query(sql, out)).await
    }

    /// The values of the next row of the statement that was started.
    pub async fn next_row(&mut self) -> Result<Option<OriginMessage>> {
        loop {
            match self.receive().await? {
                (b'D', mut row) => return row.u16().map(|_| Some(row)),
                (b'Z', _) => return Ok(None),
                (b'T' | b'C', _) => {}
                _ => return Err(malformed()),
            }
        }
    }

    /// The first columns of each row. A null comes as empty text.
    pub async fn query<const COLUMNS: usize>(&mut self, sql: &str) -> Result<Vec<[String; COLUMNS]>> {
        self.start(sql).await?;
        let mut rows = Vec::new();
        while let Some(mut row) = self.next_row().await? {
            let mut texts = [const { String::new() }; COLUMNS];
            for text in &mut texts {
                *text = String::from_utf8_lossy(&row.value()?.unwrap_or_default()).into_owned();
            }
            rows.push(texts);
        }
        Ok(rows)
    }

    /// The same for a query that is asked again and again, and costs the server more to plan than to run.
    pub async fn query_prepared<const COLUMNS: usize>(&mut self, sql: String) -> Result<Vec<[String; COLUMNS]>> {
        let number = self.prepared.iter().position(|known| *known == sql).unwrap_or(self.prepared.len());
        if number == self.prepared.len() {
            self.execute(&format!("PREPARE silt_{number} AS {sql}")).await?;
            self.prepared.push(sql);
        }
        self.query(&format!("EXECUTE silt_{number}")).await
    }

    pub async fn query_one<const COLUMNS: usize>(&mut self, sql: &str) -> Result<[String; COLUMNS]> {
        self.query(sql).await?.pop().ok_or_else(malformed)
    }

    pub async fn execute(&mut self, sql: &str) -> Result<()> {
        self.query::<0>(sql).await.map(drop)
    }

    /// Tells a streaming server how far its log has been received, and how far it may forget it. Zero says nothing of that.
    pub async fn send_status(&mut self, received: u64, saved: u64, wants_reply: bool) -> Result<()> {
        let mut status = vec![b'r'];
        [received, saved, 0, 0].into_iter().for_each(|field| status.put_u64(field));
        status.push(wants_reply.into());
        self.send(|out| frontend::CopyData::new(&status[..]).map(|data| data.write(out))).await
    }
}

/// A position in PostgreSQL's log, as PostgreSQL writes it.
pub(crate) fn position_text(position: u64) -> String {
    format!("{:X}/{:X}", position >> 32, position as u32)
}

pub(crate) fn parse_position(text: &str) -> Result<u64> {
    let half = |text| u32::from_str_radix(text, 16).map(u64::from).map_err(|_| malformed());
    let (high, low) = text.split_once('/').ok_or_else(malformed)?;
    Ok(half(high)? << 32 | half(low)?)
}
