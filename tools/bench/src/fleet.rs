//! The query nodes, as a load balancer would see them: which exist, and which answer.
//!
//! A paused node takes requests and says nothing. Timing requests out would also abandon those that are merely
//! slow, so instead each node is probed, and one that fails its probe loses its requests to the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Connection, Failure};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long work outside the measurement goes on retrying.
const PERSISTENCE: Duration = Duration::from_secs(300);

pub struct Fleet {
    nodes: RwLock<Vec<Arc<Node>>>,
    /// How long a node may take over a probe.
    patience: Arc<Mutex<Duration>>,
}

pub struct Node {
    pub address: String,
    answers: watch::Sender<bool>,
    /// By [role](Connection::role).
    spare: Mutex<HashMap<Option<&'static str>, Vec<Connection>>>,
}

impl Fleet {
    pub fn new(addresses: Vec<String>, patience: Duration) -> Fleet {
        assert!(!addresses.is_empty(), "a cluster has a query node");
        let fleet = Fleet { nodes: RwLock::default(), patience: Arc::new(Mutex::new(patience)) };
        fleet.set(addresses);
        fleet
    }

    pub fn set(&self, addresses: Vec<String>) {
        if addresses.is_empty() {
            return;
        }
        let mut nodes = self.nodes.write();
        nodes.retain(|node| addresses.contains(&node.address));
        for address in addresses {
            if nodes.iter().all(|node| node.address != address) {
                let node = Arc::new(Node { address, answers: watch::Sender::new(true), spare: Mutex::default() });
                nodes.push(node.clone());
                tokio::spawn(node.probe(self.patience.clone()));
            }
        }
    }

    /// Returns the patience that it replaces.
    pub fn set_patience(&self, patience: Duration) -> Duration {
        std::mem::replace(&mut self.patience.lock(), patience)
    }

    /// The node for a client's `turn`. Turns are spread evenly over the nodes that answer.
    pub fn pick(&self, turn: usize) -> Arc<Node> {
        let nodes = self.nodes.read();
        let answering: Vec<_> = nodes.iter().filter(|node| *node.answers.borrow()).collect();
        answering.get(turn % answering.len().max(1)).copied().unwrap_or(&nodes[turn % nodes.len()]).clone()
    }

    pub fn close_spare_connections(&self) {
        self.nodes.read().iter().for_each(|node| node.spare.lock().clear());
    }

    /// How many nodes answered their last probe.
    pub fn answering(&self) -> usize {
        self.nodes.read().iter().filter(|node| *node.answers.borrow()).count()
    }

    /// Does work that is safe to repeat, going round the nodes until it succeeds or fails for good.
    pub async fn persist<T, Work>(&self, mut turn: usize, work: impl Fn(Connection) -> Work) -> Result<T, Failure>
    where
        Work: Future<Output = Result<T, Failure>>,
    {
        let mut first_failure = None;
        loop {
            let node = self.pick(turn);
            match node.while_reachable(async { work(Connection::open(&node.address).await?).await }).await {
                Err(failure)
                    if failure.is_transient()
                        && first_failure.get_or_insert_with(Instant::now).elapsed() < PERSISTENCE =>
                {
                    sleep(Duration::from_millis(500)).await;
                    turn += 1;
                }
                outcome => return outcome,
            }
        }
    }

    /// Runs a statement that is safe to repeat.
    pub async fn query(&self, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
        self.persist(0, |mut connection| async move { connection.query(sql).await }).await
    }
}

impl Node {
    /// Gives up on `work` if the node stops answering.
    pub async fn while_reachable<T>(&self, work: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
        let mut answers = self.answers.subscribe();
        tokio::select! {
            outcome = work => outcome,
            _ = answers.wait_for(|answers| !answers) => Err(Failure::silence()),
        }
    }

    pub async fn borrow_connection(&self, role: Option<&'static str>) -> Result<Connection, Failure> {
        let spare = self.spare.lock().get_mut(&role).and_then(Vec::pop);
        match spare {
            Some(connection) => Ok(connection),
            None => Connection::open_as(&self.address, role).await,
        }
    }

    pub fn give_back(&self, connection: Connection) {
        if connection.is_idle() {
            self.spare.lock().entry(connection.role).or_default().push(connection);
        }
    }

    /// Goes on for as long as the fleet or any client has the node. One that has left the fleet may still have requests,
    /// which would otherwise wait for it without end.
    async fn probe(self: Arc<Node>, patience: Arc<Mutex<Duration>>) {
        let mut kept = None;
        while Arc::strong_count(&self) > 1 {
            let ask = async {
                let mut connection = match kept.take() {
                    Some(connection) => connection,
                    None => Connection::open(&self.address).await?,
                };
                connection.query(";").await.map(|_| connection)
            };
            let patience = *patience.lock();
            kept = timeout(patience, ask).await.ok().and_then(Result::ok);
            self.answers.send_if_modified(|answers| std::mem::replace(answers, kept.is_some()) != kept.is_some());
            if kept.is_none() {
                self.spare.lock().clear();
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_is_given_up_even_if_its_silent_node_has_already_left_the_fleet() {
        let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [silent, other] = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
        let fleet = Fleet::new(vec![silent], Duration::from_millis(50));
        let node = fleet.pick(0);
        fleet.set(vec![other]);
        let request = node.while_reachable(std::future::pending::<Result<(), Failure>>());
        assert!(timeout(Duration::from_secs(30), request).await.is_ok_and(|outcome| outcome.is_err()));
    }
}
