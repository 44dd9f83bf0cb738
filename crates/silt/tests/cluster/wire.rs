//! A client that sends exactly the messages that it is told to, sound or not, and shows what comes back.

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::PATIENCE;

pub struct Wire {
    socket: BufReader<TcpStream>,
    /// What a request to cancel must quote.
    pub key: Bytes,
}

pub struct Reply {
    pub tag: char,
    pub body: Bytes,
}

impl Wire {
    /// Without a greeting.
    pub async fn open(port: u16) -> Self {
        let socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        socket.set_nodelay(true).unwrap();
        Self { socket: BufReader::new(socket), key: Bytes::new() }
    }

    pub async fn connect(port: u16) -> Self {
        Self::connect_with(port, &[]).await
    }

    pub async fn connect_with(port: u16, settings: &[(&str, &str)]) -> Self {
        let settings = String::from_iter(settings.iter().map(|(name, value)| format!("{name}\0{value}\0")));
        let mut wire = Self::open(port).await;
        wire.send(&[untagged(format!("\0\x03\0\0user\0silt\0{settings}\0").as_bytes())]).await;
        wire.key = wire.until('Z').await.into_iter().find(|reply| reply.tag == 'K').expect("no key").body;
        wire
    }

    /// In one write.
    pub async fn send(&mut self, messages: &[Vec<u8>]) {
        self.socket.write_all(&messages.concat()).await.unwrap();
    }

    /// `None` if the server has closed the connection.
    pub async fn reply(&mut self) -> Option<Reply> {
        let read = async {
            let tag = self.socket.read_u8().await.ok()?.into();
            let mut body = vec![0; self.socket.read_u32().await.ok()? as usize - 4];
            self.socket.read_exact(&mut body).await.ok()?;
            Some(Reply { tag, body: body.into() })
        };
        timeout(PATIENCE, read).await.expect("no reply")
    }

    /// Up to and including one with this tag, or up to the end of the connection.
    pub async fn until(&mut self, tag: char) -> Vec<Reply> {
        let mut replies = Vec::new();
        while replies.last().is_none_or(|last: &Reply| last.tag != tag) {
            let Some(reply) = self.reply().await else { break };
            replies.push(reply);
        }
        replies
    }

    /// Sends these, and shows the replies up to the next `ReadyForQuery`, as in `1 2 D(7) C(SELECT 1) Z(I)`.
    pub async fn talk(&mut self, messages: &[Vec<u8>]) -> String {
        self.send(messages).await;
        show(&self.until('Z').await)
    }

    pub async fn ask(&mut self, sql: &str) -> String {
        self.talk(&[query(sql)]).await
    }
}

pub fn show(replies: &[Reply]) -> String {
    let show = |reply: &Reply| {
        let detail = match reply.tag {
            'C' | 'Z' | 'd' | 'S' => reply.text().replace('\0', "="),
            'E' | 'N' => reply.field(b'C'),
            'D' => Vec::from_iter(reply.values().into_iter().map(|value| value.unwrap_or("NULL".into()))).join("|"),
            't' => Vec::from_iter(reply.body[2..].chunks(4).map(|mut oid| oid.get_u32().to_string())).join(","),
            _ => return reply.tag.to_string(),
        };
        format!("{}({detail})", reply.tag)
    };
    Vec::from_iter(replies.iter().map(show)).join(" ")
}

impl Reply {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).trim_end_matches(['\0', '\n']).to_owned()
    }

    /// Of an error.
    pub fn field(&self, code: u8) -> String {
        let field = self.body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[code]));
        String::from_utf8_lossy(field.unwrap_or_default()).into_owned()
    }

    /// Of a row.
    pub fn values(&self) -> Vec<Option<String>> {
        let mut body = self.body.clone();
        Vec::from_iter((0..body.get_u16()).map(|_| {
            let length = usize::try_from(body.get_i32()).ok()?;
            Some(String::from_utf8_lossy(&body.split_to(length)).into_owned())
        }))
    }
}

pub fn untagged(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn message(tag: char, body: impl AsRef<[u8]>) -> Vec<u8> {
    [vec![tag as u8], untagged(body.as_ref())].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    message('Q', format!("{sql}\0"))
}

pub fn parse(name: &str, sql: &str) -> Vec<u8> {
    message('P', format!("{name}\0{sql}\0\0\0"))
}

/// All in text.
pub fn bind(portal: &str, statement: &str, parameters: &[&str]) -> Vec<u8> {
    let mut body = format!("{portal}\0{statement}\0\0\0").into_bytes();
    body.put_u16(parameters.len() as u16);
    for parameter in parameters {
        body.put_u32(parameter.len() as u32);
        body.put_slice(parameter.as_bytes());
    }
    body.put_u16(0);
    message('B', body)
}

/// `S` for a statement, `P` for a portal.
pub fn describe(kind: char, name: &str) -> Vec<u8> {
    message('D', format!("{kind}{name}\0"))
}

pub fn execute(portal: &str, max_rows: u32) -> Vec<u8> {
    message('E', [portal.as_bytes(), &[0], &max_rows.to_be_bytes()].concat())
}

pub fn sync() -> Vec<u8> {
    message('S', "")
}

/// `Parse`, `Bind` and `Execute`, with no names.
pub fn run(sql: &str, parameters: &[&str]) -> Vec<u8> {
    [parse("", sql), bind("", "", parameters), execute("", 0)].concat()
}
