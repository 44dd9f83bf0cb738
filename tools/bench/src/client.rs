//! A PostgreSQL client that pipelines.
//!
//! Requests are queued, sent in one write, and their replies read together. That is how a source's transaction,
//! with its several `COPY`s, takes one round trip; the usual drivers stop and wait at each `COPY`.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{fmt, io};

use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};
use tokio_util::either::Either;

use crate::workload::text::{Row, Rows};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const COPY_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub enum Failure {
    /// The server said no.
    Refused { sqlstate: String, message: String },
    /// What became of the request is unknown.
    Broken(io::Error),
}

impl Failure {
    pub fn silence() -> Failure {
        Failure::Broken(io::Error::new(io::ErrorKind::TimedOut, "the node does not answer"))
    }

    pub fn sqlstate(&self) -> &str {
        match self {
            Failure::Refused { sqlstate, .. } => sqlstate,
            Failure::Broken(_) => "08006",
        }
    }

    /// Whether the same request may succeed if it is sent again.
    pub fn is_transient(&self) -> bool {
        matches!(self.sqlstate(), "53000" | "53300" | "40001" | "40003" | "57P01" | "57P03" | "08006")
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Failure::Refused { sqlstate, message } => write!(f, "{message} ({sqlstate})"),
            Failure::Broken(error) => write!(f, "the connection failed: {error}"),
        }
    }
}

impl std::error::Error for Failure {}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::Broken(error)
    }
}

type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Connections use TLS if `PGSSLROOTCERT` names the authority to verify the nodes with.
static TLS: LazyLock<Option<Result<TlsConnector, String>>> = LazyLock::new(|| {
    let path = std::env::var("PGSSLROOTCERT").ok()?;
    Some(tls_connector(&path).map_err(|error| format!("{path}: {error}")))
});

fn tls_connector(authority_path: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(authority_path)? {
        roots.add(certificate?)?;
    }
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    Ok(Arc::new(config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
        .into())
}

async fn connect(address: &str) -> io::Result<Socket> {
    let mut socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = TLS.clone().transpose().map_err(io::Error::other)? else { return Ok(Either::Left(socket)) };
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        return Err(io::Error::other("PGSSLROOTCERT is set, but the server does not offer TLS"));
    }
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Either::Right(Box::new(tls.connect(host, socket).await?)))
}

pub struct Connection {
    socket: Socket,
    input: BytesMut,
    output: BytesMut,
    unanswered: usize,
    /// The name of each statement that has been prepared, by its text.
    prepared: HashMap<String, String>,
    /// Whether the session is outside any transaction, with nothing in flight.
    idle: bool,
    /// The role that it logged in as, unless that is `PGUSER`.
    pub role: Option<&'static str>,
}

impl Connection {
    /// Connects as `PGUSER` to `PGDATABASE`, both `silt` by default, with `PGPASSWORD` if one is asked for.
    pub async fn open(address: &str) -> Result<Connection, Failure> {
        Self::open_as(address, None).await
    }

    pub async fn open_as(address: &str, role: Option<&'static str>) -> Result<Connection, Failure> {
        let open = async {
            let socket = connect(address).await?;
            let (input, output) = (BytesMut::new(), BytesMut::new());
            let mut connection =
                Connection { socket, input, output, unanswered: 1, prepared: HashMap::new(), idle: false, role };
            connection.log_in().await?;
            connection.replies(|_, _| {}).await?;
            Ok(connection)
        };
        tokio::time::timeout(CONNECT_TIMEOUT, open).await.unwrap_or_else(|_| Err(Failure::silence()))
    }

    async fn log_in(&mut self) -> Result<(), Failure> {
        let setting = |name| std::env::var(name).unwrap_or_else(|_| "silt".to_owned());
        let (user, database) = (self.role.map_or_else(|| setting("PGUSER"), str::to_owned), setting("PGDATABASE"));
        frontend::startup_message([("user", &*user), ("database", &*database)], &mut self.output)?;
        let password = std::env::var("PGPASSWORD").unwrap_or_default();
        let mut scram = None;
        loop {
            self.flush().await?;
            match (self.next_message().await?, &mut scram) {
                (Message::AuthenticationOk, _) => return Ok(()),
                (Message::ErrorResponse(body), _) => return Err(refusal(&body)),
                (Message::AuthenticationCleartextPassword, _) => {
                    frontend::password_message(password.as_bytes(), &mut self.output)?;
                }
                (Message::AuthenticationSasl(_), scram) => {
                    let scram = scram.insert(ScramSha256::new(password.as_bytes(), ChannelBinding::unsupported()));
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), &mut self.output)?;
                }
                (Message::AuthenticationSaslContinue(body), Some(scram)) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut self.output)?;
                }
                (Message::AuthenticationSaslFinal(body), Some(scram)) => scram.finish(body.data())?,
                _ => return Err(io::Error::other("the server wants an unknown kind of login").into()),
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.idle
    }

    /// Queues one or more statements.
    pub fn queue(&mut self, sql: &str) {
        frontend::query(sql, &mut self.output).expect("the workload's SQL has no zero bytes");
        self.unanswered += 1;
        self.idle = false;
    }

    /// Queues one statement with its parameters' values as text, and prepares it if this connection has not. After a
    /// failure the connection must not be used again, since the statement may not exist.
    pub fn queue_prepared(&mut self, sql: String, values: &[String]) {
        const FITS: &str = "the workload's statements are short, and have no zero bytes";
        let (output, number) = (&mut self.output, self.prepared.len());
        let name = self.prepared.entry(sql).or_insert_with_key(|sql| {
            let name = format!("s{number}");
            frontend::parse(&name, sql, [], output).expect(FITS);
            name
        });
        let write = |value: &String, buffer: &mut BytesMut| {
            buffer.extend_from_slice(value.as_bytes());
            Ok(IsNull::No)
        };
        assert!(frontend::bind("", name, [], values, write, [], output).is_ok(), "{FITS}");
        frontend::describe(b'P', "", output).expect(FITS);
        frontend::execute("", 0, output).expect(FITS);
        frontend::sync(output);
        self.unanswered += 1;
        self.idle = false;
    }

    pub fn queue_copy(&mut self, rows: &Rows) {
        self.queue(&rows.copy_statement());
        self.queue_copy_data(&rows.text);
        self.queue_copy_done();
    }

    pub fn queue_copy_data(&mut self, text: &[u8]) {
        for piece in text.chunks(COPY_MESSAGE_BYTES) {
            frontend::CopyData::new(piece).expect("a piece fits a message").write(&mut self.output);
        }
    }

    pub fn queue_copy_done(&mut self) {
        frontend::copy_done(&mut self.output);
    }

    pub async fn flush(&mut self) -> Result<(), Failure> {
        self.socket.write_all_buf(&mut self.output).await?;
        Ok(self.socket.flush().await?)
    }

    /// Sends what is queued and reads all its replies. Each row is passed as a line of text, with the number of the
    /// result that it belongs to. Fails with the first error, if there was any.
    pub async fn replies(&mut self, mut on_row: impl FnMut(usize, &[u8])) -> Result<(), Failure> {
        self.flush().await?;
        let (mut results, mut line, mut outcome) = (0, Vec::new(), Ok(()));
        while self.unanswered > 0 {
            match self.next_message().await {
                Ok(Message::RowDescription(_)) => results += 1,
                Ok(Message::DataRow(body)) => {
                    write_line(&body, &mut line)?;
                    on_row(results.max(1) - 1, &line);
                }
                Ok(Message::ErrorResponse(body)) => outcome = outcome.and(Err(refusal(&body))),
                Ok(Message::ReadyForQuery(body)) => {
                    self.unanswered -= 1;
                    self.idle = self.unanswered == 0 && body.status() == b'I';
                }
                Ok(_) => {}
                Err(broken) => return outcome.and(Err(broken)),
            }
        }
        outcome
    }

    /// Runs statements, and returns the fields of their rows.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
        let mut rows = Vec::new();
        self.queue(sql);
        let fields =
            |line: &[u8]| String::from_utf8_lossy(&line[..line.len() - 1]).split('\t').map(str::to_owned).collect();
        self.replies(|_, line| rows.push(fields(line))).await?;
        Ok(rows)
    }

    async fn next_message(&mut self) -> Result<Message, Failure> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            self.input.reserve(32 << 10);
            if self.socket.read_buf(&mut self.input).await? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
    }
}

fn write_line(body: &DataRowBody, line: &mut Vec<u8>) -> io::Result<()> {
    line.clear();
    let (row, mut fields) = (&mut Row(line), body.ranges());
    while let Some(field) = fields.next()? {
        row.received(field.map(|range| &body.buffer()[range]));
    }
    row.end();
    Ok(())
}

fn refusal(body: &ErrorResponseBody) -> Failure {
    let field = |kind: u8| {
        let found = body.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
        found.map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned()).unwrap_or_default()
    };
    Failure::Refused { sqlstate: field(b'C'), message: field(b'M') }
}
