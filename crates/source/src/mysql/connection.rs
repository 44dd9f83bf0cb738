//! A connection to MySQL or MariaDB. Every value of a query comes as text.

use std::time::Duration;

use aws_lc_rs::digest::{Algorithm, SHA1_FOR_LEGACY_USE_ONLY, SHA256, digest};
use aws_lc_rs::rsa::{OAEP_SHA1_MGF1SHA1, OaepPublicEncryptingKey, PublicEncryptingKey};
use bytes::{BufMut, Bytes};
use rustls::pki_types::SubjectPublicKeyInfoDer;
use rustls::pki_types::pem::PemObject;
use silt_core::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::address::OriginAddress;
use crate::socket::{CONNECT_TIMEOUT, MAX_MESSAGE_BYTES, OriginSocket, broken, malformed, too_long};
use crate::tls::TlsMode;

pub(super) const UNTRUSTED: &str = "the whole password is sent only to a verified server: give the URL sslmode=verify-ca and sslrootcert, such as the server's ca.pem, or accept that whoever answers can get the password by sslmode=require, or by sslmode=disable if the server has no TLS";

/// Long passwords, the protocol of 4.1, transactions, its logins, and plugins for those.
const CAPABILITIES: u32 = 0x1 | 0x200 | 0x2000 | 0x8000 | 0x8_0000;
const WITH_TLS: u32 = 0x800;
const UTF8MB4: u8 = 45;
/// A message that is this long goes on in the next packet.
const FULL_PACKET_BYTES: usize = 0xff_ffff;
/// The server counts a closed connection until it notices, which for a reader of its log takes two heartbeats.
const LONGEST_CLOSING: Duration = Duration::from_secs(2);
/// How long the server keeps an idle connection that holds nothing.
pub(super) const LONGEST_IDLE: Duration = Duration::from_secs(86_400);
const SESSION: &str = "SET NAMES utf8mb4, time_zone = '+00:00', sql_mode = '', lock_wait_timeout = 2, net_write_timeout = 3600,
    sql_select_limit = 18446744073709551615, autocommit = 1 /*M! , max_statement_time = 0 */
    /*M!100300 , idle_transaction_timeout = 0, idle_readonly_transaction_timeout = 0 */ /*!80000 , max_execution_time = 0, information_schema_stats_expiry = 0 */";

/// What is left to read of a message. Its numbers begin with their lowest byte.
#[derive(Clone)]
pub(super) struct MysqlPacket(pub Bytes);

impl MysqlPacket {
    pub fn bytes(&mut self, count: usize) -> Result<Bytes> {
        if count <= self.0.len() { Ok(self.0.split_to(count)) } else { Err(malformed()) }
    }

    pub fn number(&mut self, width: usize) -> Result<u64> {
        Ok(self.bytes(width)?.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// A few begin with their highest.
    pub fn big_endian(&mut self, width: usize) -> Result<u64> {
        Ok(self.bytes(width)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// Bytes that follow a length of this width.
    pub fn counted(&mut self, width: usize) -> Result<Bytes> {
        let count = self.number(width)?;
        self.bytes(count as usize)
    }

    pub fn length(&mut self) -> Result<usize> {
        Ok(match self.number(1)? {
            0xfc => self.number(2)?,
            0xfd => self.number(3)?,
            0xfe => self.number(8)?,
            short => short,
        } as usize)
    }

    pub fn until_zero(&mut self) -> Result<Bytes> {
        let text = self.bytes(self.0.iter().position(|&byte| byte == 0).ok_or_else(malformed)?)?;
        self.bytes(1).map(|_| text)
    }

    /// The next value of a query's row.
    pub fn value(&mut self) -> Result<Option<Bytes>> {
        if self.0.first() == Some(&0xfb) {
            return self.bytes(1).map(|_| None);
        }
        let length = self.length()?;
        self.bytes(length).map(Some)
    }

    fn is_end(&self) -> bool {
        self.0.first() == Some(&0xfe) && self.0.len() < 9
    }
}

pub(super) struct MysqlConnection {
    pub socket: OriginSocket,
    sequence: u8,
    /// The packets so far of a message that takes several.
    begun: Vec<u8>,
    pub is_mariadb: bool,
    /// Whether this login would be refused once the server has restarted.
    pub relies_on_cached_password: bool,
    /// The log has the rows of every table, so one that is too long need not be an error.
    pub cuts_long_messages: bool,
    /// Whether only the beginning of the last message was kept.
    pub was_cut_short: bool,
}

impl MysqlConnection {
    pub async fn open(address: &OriginAddress) -> Result<Self> {
        let began = Instant::now();
        loop {
            let opening = timeout(CONNECT_TIMEOUT, Box::pin(Self::log_in(address))).await;
            match opening.map_err(|_| broken("there was no answer in 10 s"))? {
                Ok(mut connection) => {
                    connection.execute(&format!("{SESSION}, wait_timeout = {}", LONGEST_IDLE.as_secs())).await?;
                    return Ok(connection);
                }
                Err(error) if is_one_too_many(&error) && began.elapsed() < LONGEST_CLOSING => {
                    sleep(began.elapsed()).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn quit(&mut self) -> Result<()> {
        self.command(&[1]).await
    }

    async fn log_in(address: &OriginAddress) -> Result<Self> {
        let mut me = Self {
            socket: OriginSocket::dial(address).await?,
            sequence: 0,
            begun: Vec::new(),
            is_mariadb: false,
            relies_on_cached_password: false,
            cuts_long_messages: false,
            was_cut_short: false,
        };
        let mut greeting = me.receive().await?;
        me.is_mariadb = String::from_utf8_lossy(&greeting.until_zero()?).contains("MariaDB");
        let fixed = greeting.bytes(31)?;
        let mut nonce = [&fixed[4..12], &greeting.until_zero()?].concat();
        let offers_tls = u32::from(u16::from_le_bytes([fixed[13], fixed[14]])) & WITH_TLS != 0;
        let has_tls = offers_tls && address.tls.mode() > TlsMode::Disable;
        address.tls.check_enough(has_tls)?;
        let mut hello = (CAPABILITIES | if has_tls { WITH_TLS } else { 0 }).to_le_bytes().to_vec();
        hello.put_u32_le(1 << 30);
        hello.push(UTF8MB4);
        hello.resize(32, 0);
        if has_tls {
            me.send(&hello).await?;
            me.socket = me.socket.encrypt(address).await?;
        }
        let mut plugin = Bytes::from(if me.is_mariadb { "mysql_native_password" } else { "caching_sha2_password" });
        let first_proof = proof(&plugin, &address.password, &nonce)?;
        me.send(
            &[&hello, address.user.as_bytes(), &[0, first_proof.len() as u8], &first_proof, &plugin, &[0]].concat(),
        )
        .await?;
        let password = [address.password.as_bytes(), &[0]].concat();
        let is_trusted =
            me.socket.is_loopback() || address.tls.accepts_any_server() || me.socket.is_verified(address).await?;
        loop {
            let mut reply = me.receive().await?;
            match (reply.number(1)?, &reply.0[..]) {
                (0, _) => return Ok(me),
                (0xfe, _) => {
                    plugin = reply.until_zero()?;
                    nonce = reply.0.iter().copied().take(20).collect();
                    me.send(&proof(&plugin, &address.password, &nonce)?).await?;
                }
                (1, [3]) => me.relies_on_cached_password = !is_trusted,
                // Whoever answers could also send a public key of their own.
                (1, _) if !is_trusted => return Err(broken(UNTRUSTED)),
                // The server has not seen this password since it started, and wants it whole.
                (1, [4]) => me.send(if has_tls { &password } else { &[2] }).await?,
                (1, key) => me.send(&encrypted(&masked(&password, &nonce), key).ok_or_else(malformed)?).await?,
                _ => return Err(malformed()),
            }
        }
    }

    async fn send(&mut self, body: &[u8]) -> Result<()> {
        let [low, middle, high, _] = (body.len() as u32).to_le_bytes();
        self.socket.send(&[&[low, middle, high, self.sequence], body].concat()).await?;
        self.sequence = self.sequence.wrapping_add(1);
        Ok(())
    }

    pub async fn command(&mut self, body: &[u8]) -> Result<()> {
        self.sequence = 0;
        self.send(body).await
    }

    pub fn take_arrived(&mut self) -> Result<Option<MysqlPacket>> {
        let received = &mut self.socket.received;
        while let Some(&[low, middle, high, sequence]) = received.first_chunk()
            && let length = u32::from_le_bytes([low, middle, high, 0]) as usize
            && received.len() >= 4 + length
        {
            self.sequence = sequence.wrapping_add(1);
            let mut body = received.split_to(4 + length).freeze().slice(4..);
            self.was_cut_short = self.begun.len() + length > MAX_MESSAGE_BYTES;
            if length == FULL_PACKET_BYTES || !self.begun.is_empty() {
                if self.begun.len() <= MAX_MESSAGE_BYTES {
                    self.begun.extend_from_slice(&body);
                }
                if self.was_cut_short && !self.cuts_long_messages {
                    return Err(too_long());
                } else if length == FULL_PACKET_BYTES {
                    continue;
                }
                body = std::mem::take(&mut self.begun).into();
            }
            if let [0xff, low, high, text @ ..] = &body[..] {
                let text = if text.starts_with(b"#") { text.get(6..).unwrap_or_default() } else { text };
                let code = u16::from_le_bytes([*low, *high]);
                return Err(Error::retry(format!("MySQL's error {code}: {}", String::from_utf8_lossy(text))));
            }
            return Ok(Some(MysqlPacket(body)));
        }
        Ok(None)
    }

    async fn receive(&mut self) -> Result<MysqlPacket> {
        loop {
            match self.take_arrived()? {
                Some(packet) => return Ok(packet),
                None => self.socket.fill().await?,
            }
        }
    }

    /// Returns whether rows follow.
    pub async fn start(&mut self, sql: &str) -> Result<bool> {
        self.command(&[&[3], sql.as_bytes()].concat()).await?;
        let has_rows = self.receive().await?.length()? > 0;
        while has_rows && !self.receive().await?.is_end() {}
        Ok(has_rows)
    }

    pub async fn next_row(&mut self) -> Result<Option<MysqlPacket>> {
        Ok(Some(self.receive().await?).filter(|row| !row.is_end()))
    }

    /// The first columns of each row. A null comes as empty text.
    pub async fn query<const COLUMNS: usize>(&mut self, sql: &str) -> Result<Vec<[String; COLUMNS]>> {
        let (has_rows, mut rows) = (self.start(sql).await?, Vec::new());
        while has_rows && let Some(mut row) = self.next_row().await? {
            let text = |_| Ok(String::from_utf8_lossy(&row.value()?.unwrap_or_default()).into_owned());
            rows.push((0..COLUMNS).map(text).collect::<Result<Vec<_>>>()?.try_into().expect("there are as many"));
        }
        Ok(rows)
    }

    pub async fn query_one<const COLUMNS: usize>(&mut self, sql: &str) -> Result<[String; COLUMNS]> {
        self.query(sql).await?.pop().ok_or_else(malformed)
    }

    pub async fn execute(&mut self, sql: &str) -> Result<()> {
        self.query::<0>(sql).await.map(drop)
    }
}

/// Whether the server has said that its log cannot be read from the position that was asked for.
pub(super) fn is_gap(error: &Error) -> bool {
    has_code(error, 1236)
}

/// Whether the server or the user has no more connections.
pub(super) fn is_one_too_many(error: &Error) -> bool {
    [1040, 1203, 1226].into_iter().any(|code| has_code(error, code))
}

pub(super) fn is_unreadable_log(error: &Error) -> bool {
    has_code(error, 1236)
}

fn has_code(error: &Error, code: u16) -> bool {
    error.message.starts_with(&format!("MySQL's error {code}:"))
}

fn masked(bytes: &[u8], mask: &[u8]) -> Vec<u8> {
    bytes.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect()
}

fn proof(plugin: &[u8], password: &str, nonce: &[u8]) -> Result<Vec<u8>> {
    let algorithm: &Algorithm = match plugin {
        b"mysql_native_password" => &SHA1_FOR_LEGACY_USE_ONLY,
        b"caching_sha2_password" => &SHA256,
        _ => return Err(broken("the user must exist, and log in by caching_sha2_password or mysql_native_password")),
    };
    let hash = |bytes: &[u8]| digest(algorithm, bytes).as_ref().to_vec();
    let once = hash(password.as_bytes());
    let salted = if algorithm == &SHA256 { [&hash(&once), nonce].concat() } else { [nonce, &hash(&once)].concat() };
    Ok(if password.is_empty() { Vec::new() } else { masked(&once, &hash(&salted)) })
}

fn encrypted(secret: &[u8], key: &[u8]) -> Option<Vec<u8>> {
    let key = PublicEncryptingKey::from_der(&SubjectPublicKeyInfoDer::from_pem_slice(key).ok()?).ok()?;
    let key = OaepPublicEncryptingKey::new(key).ok()?;
    Some(key.encrypt(&OAEP_SHA1_MGF1SHA1, secret, &mut vec![0; key.ciphertext_size()], None).ok()?.to_vec())
}
