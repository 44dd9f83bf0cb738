//! Keeping the other users of a machine out of a cluster that has no certificates.
//!
//! Such a cluster is wholly on loopback, so the kernel has both ends of each connection, and knows whose they are. A node talks only
//! to processes of its own user, who could read its disk anyway. So there is no secret to hand out, and none to lose.
//!
//! The caller checks too, or anyone could listen on the port of a node that is down, and be sent its log.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::FromRawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use nix::libc;
use parking_lot::Mutex;
use tokio::net::TcpStream;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// From `linux/sock_diag.h` and `net/tcp_states.h`.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const ESTABLISHED: u8 = 1;

/// Whether netlink has ever found a socket.
static HAS_ANSWERED: AtomicBool = AtomicBool::new(false);

/// What the kernel knows of one end of a connection, or of a listener.
#[derive(Clone, Copy, Debug, PartialEq)]
struct SocketFacts {
    state: u8,
    /// A socket that has not been accepted yet, or has been closed, has none. The kernel would name root.
    user: Option<u32>,
}

impl SocketFacts {
    fn new(state: u8, user: u32, inode: u64) -> Self {
        Self { state, user: (inode != 0).then_some(user) }
    }
}

/// Fails unless the kernel says whose a socket is.
pub(crate) fn check_kernel() -> io::Result<()> {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    judge(listener.local_addr()?, listener_at(listener.local_addr()?)?)
}

/// Checks a connection that this process has accepted.
pub(crate) fn check_caller(socket: &TcpStream) -> io::Result<()> {
    let caller = socket.peer_addr()?;
    let end = find(caller, socket.local_addr()?)?;
    judge(caller, end.filter(|it| it.state == ESTABLISHED).and_then(|it| it.user))
}

/// Checks a connection that this process has made. It need not have been accepted yet.
pub(crate) fn check_server(socket: &TcpStream) -> io::Result<()> {
    let server = socket.peer_addr()?;
    // In this order, because a connection that is still waiting afterwards was waiting for that listener.
    let listener = listener_at(server)?;
    let end = find(server, socket.local_addr()?)?;
    judge(server, end.and_then(|it| it.user.or(listener)))
}

fn judge(peer: SocketAddr, user: Option<u32>) -> io::Result<()> {
    static LAST_WARNING: Mutex<Option<Instant>> = Mutex::new(None);
    // SAFETY: It takes nothing, and cannot fail.
    let own = unsafe { libc::geteuid() };
    let user = user.ok_or(io::ErrorKind::ConnectionReset)?;
    if user == own {
        return Ok(());
    }
    let refusal =
        format!("{peer} belongs to user {user}, and this node to user {own}; nodes of different users need --certs");
    let mut last = LAST_WARNING.lock();
    if last.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
        *last = Some(Instant::now());
        tracing::warn!("refusing a connection: {refusal}");
    }
    Err(io::Error::new(io::ErrorKind::PermissionDenied, refusal))
}

fn listener_at(address: SocketAddr) -> io::Result<Option<u32>> {
    let anywhere = if address.ip().to_canonical().is_ipv4() { IpAddr::from([0u8; 4]) } else { IpAddr::from([0u8; 16]) };
    Ok(find(address, SocketAddr::new(anywhere, 0))?.and_then(|it| it.user))
}

/// The socket that has the address `own`, and is connected to `peer`.
fn find(own: SocketAddr, peer: SocketAddr) -> io::Result<Option<SocketFacts>> {
    let [own, peer] = [own, peer].map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()));
    // A sandbox may have no netlink. The table is slower, since it lists every socket.
    ask_netlink(own, peer).or_else(|_| search_table(own, peer))
}

fn ask_netlink(own: SocketAddr, peer: SocketAddr) -> io::Result<Option<SocketFacts>> {
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = if own.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let (all_states, any_interface, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    // An `inet_diag_req_v2`, after an `nlmsghdr`.
    let question = [
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0][..],
        &all_states,
        &own.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &padded(own),
        &padded(peer),
        &any_interface,
        &no_cookie,
    ]
    .concat();
    let header_bytes = size_of::<libc::nlmsghdr>();
    let length = ((header_bytes + question.len()) as u32).to_ne_bytes();
    let flags = (libc::NLM_F_REQUEST as u16).to_ne_bytes();
    let request = [&length[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &flags, &[0; 8], &question].concat();

    let kind = libc::SOCK_DGRAM | libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK;
    // SAFETY: The call takes no pointer, and nothing else has the descriptor that it returns.
    let mut kernel = unsafe {
        File::from_raw_fd(nix::Error::result(libc::socket(libc::AF_NETLINK, kind, libc::NETLINK_SOCK_DIAG))?)
    };
    // The kernel has answered by the time that the write returns.
    kernel.write_all(&request)?;
    let mut reply = [0; 1024];
    let length = kernel.read(&mut reply)?;
    // An `inet_diag_msg`. An error is the same for an absent socket as for a kernel that cannot look for one.
    let message = reply[..length].get(header_bytes..header_bytes + 72);
    let message = message.filter(|_| reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    let Some(message) = message else {
        return if HAS_ANSWERED.load(Relaxed) { Ok(None) } else { Err(io::ErrorKind::Unsupported.into()) };
    };
    HAS_ANSWERED.store(true, Relaxed);
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| message[at + byte]));
    Ok(Some(SocketFacts::new(message[1], word(64), word(68).into())))
}

fn search_table(own: SocketAddr, peer: SocketAddr) -> io::Result<Option<SocketFacts>> {
    let address = |text: &str| {
        let (ip, port) = text.split_once(':')?;
        let words =
            (0..ip.len() / 8).map(|at| Some(u32::from_str_radix(ip.get(8 * at..8 * at + 8)?, 16).ok()?.to_ne_bytes()));
        let bytes = words.collect::<Option<Vec<_>>>()?.concat();
        let ip = <[u8; 4]>::try_from(&*bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(&*bytes).map(IpAddr::from));
        Some(SocketAddr::new(ip.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
    };
    let facts = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, local, remote, state, _, _, _, user, _, inode, ..]
            if address(local)? == own && address(remote)? == peer =>
        {
            Some(SocketFacts::new(u8::from_str_radix(state, 16).ok()?, user.parse().ok()?, inode.parse().ok()?))
        }
        _ => None,
    };
    let table = std::fs::read_to_string("/proc/self/net/tcp")?
        + &std::fs::read_to_string("/proc/self/net/tcp6").unwrap_or_default();
    Ok(table.lines().find_map(facts))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn both_ends_are_found_both_ways_and_a_closed_one_is_nobodys() {
        check_kernel().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = listener.local_addr().unwrap();
        let calling = TcpStream::connect(server).await.unwrap();
        check_server(&calling).expect("a server that has not accepted yet is known by its listener");
        let (accepted, caller) = listener.accept().await.unwrap();
        check_server(&calling).and(check_caller(&accepted)).unwrap();

        let facts = ask_netlink(caller, server).unwrap().unwrap();
        // The table may skip a line while other sockets come and go.
        assert_eq!((0..10).find_map(|_| search_table(caller, server).unwrap()), Some(facts));
        assert_eq!(judge(caller, facts.user.map(|own| own + 1)).unwrap_err().kind(), io::ErrorKind::PermissionDenied);
        drop(calling);
        assert!(check_caller(&accepted).is_err());
    }
}
