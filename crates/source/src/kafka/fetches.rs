//! The fetches of a source. Each broker has one in flight, which arrives while the last one's records are being written.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use silt_core::{Error, Result, UnixMillis};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::cluster::{KafkaCluster, READ_COMMITTED};
use super::connection::{BrokerConnection, check};
use super::partition::{FetchTime, PartitionReader};

const VERSIONS: std::ops::RangeInclusive<i16> = 4..=13;
const FIRST_VERSION_WITH_EPOCHS: i16 = 12;
const FIRST_VERSION_WITH_IDS: i16 = 13;
/// A record may have to wait until the fetches to other brokers are back. So those are short, above all while records come.
pub(super) const SHORT_WAIT_MS: i32 = 10;
const IDLE_WAIT_MS: i32 = 250;
const IDLE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct FetchTerms {
    pub now: UnixMillis,
    /// For each broker. It sends one whole batch, however large.
    pub max_bytes: usize,
    pub max_wait_ms: i32,
}

struct FetchReply {
    broker: i32,
    connection: BrokerConnection,
    asked_at: FetchTime,
    /// Each with the index of its reader.
    partitions: Vec<(usize, PartitionData)>,
}

#[derive(Default)]
pub(super) struct BrokerFetches {
    in_flight: JoinSet<Result<FetchReply>>,
    busy_brokers: BTreeSet<i32>,
    /// A reply is filled in the order of its request, so the next one to a broker begins after the last reader that got anything.
    last_served: BTreeMap<i32, usize>,
    /// When a topic with several partitions last got records.
    last_arrival: Option<Instant>,
}

impl BrokerFetches {
    /// How long a broker may wait for records, as far as this reader is concerned.
    fn wait_ms(&self, reader: &PartitionReader, has_one_broker: bool) -> i32 {
        match self.last_arrival {
            _ if reader.share_bytes.is_none() => i32::MAX,
            arrival if reader.drained_since < arrival => 0,
            _ if has_one_broker => i32::MAX,
            Some(arrival) if arrival.elapsed() < IDLE_AFTER => SHORT_WAIT_MS,
            _ => IDLE_WAIT_MS,
        }
    }

    /// Asks each idle broker for more of the partitions whose readers want it.
    pub async fn start(
        &mut self,
        cluster: &mut KafkaCluster,
        readers: &[PartitionReader],
        wants_more: impl Fn(usize) -> bool,
        terms: FetchTerms,
    ) -> Result<()> {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for (index, reader) in readers.iter().enumerate().filter(|(index, _)| wants_more(*index)) {
            by_leader.entry(cluster.layout.topic(&reader.topic)?.leaders[&reader.number]).or_default().push(index);
        }
        let has_one_broker = by_leader.values().any(|indexes| indexes.len() == readers.len());
        for (broker, mut indexes) in by_leader {
            if !self.busy_brokers.insert(broker) {
                continue;
            }
            let mut connection = cluster.borrow(broker).await?;
            let version = connection.version_of::<FetchRequest>(VERSIONS)?;
            let served = indexes.partition_point(|index| Some(index) <= self.last_served.get(&broker));
            indexes.rotate_left(served);
            let mut topics = Vec::<FetchTopic>::new();
            let mut asked = BTreeMap::new();
            for of_topic in indexes.chunk_by(|&one, &next| readers[one].topic == readers[next].topic) {
                let mut topic = cluster.layout.topic(&readers[of_topic[0]].topic)?.heading.clone();
                // A reply has only one of the two.
                match version {
                    FIRST_VERSION_WITH_IDS.. => topic.topic = Default::default(),
                    _ => topic.topic_id = Default::default(),
                }
                for &index in of_topic {
                    let PartitionReader { number, fetched, share_bytes, .. } = readers[index];
                    let wanted = FetchPartition::default()
                        .with_partition(number)
                        .with_fetch_offset(fetched.next_offset)
                        .with_last_fetched_epoch(if version >= FIRST_VERSION_WITH_EPOCHS {
                            fetched.leader_epoch
                        } else {
                            -1
                        })
                        .with_partition_max_bytes(share_bytes.unwrap_or(terms.max_bytes) as i32);
                    topic.partitions.push(wanted);
                    asked.insert((topic.topic.clone(), topic.topic_id, number), index);
                }
                topics.push(topic);
            }
            let waits = indexes.iter().map(|&index| self.wait_ms(&readers[index], has_one_broker));
            let asked_at = FetchTime { unix_millis: terms.now, instant: Instant::now() };
            let request = FetchRequest::default()
                .with_isolation_level(READ_COMMITTED)
                .with_min_bytes(1)
                .with_max_bytes(terms.max_bytes as i32)
                .with_max_wait_ms(waits.fold(terms.max_wait_ms, i32::min))
                .with_topics(topics);
            self.in_flight.spawn(async move {
                let reply = connection.ask(VERSIONS, &request).await?;
                check(reply.error_code)?;
                let mut partitions = Vec::new();
                for topic in reply.responses {
                    for data in topic.partitions {
                        let index = asked.remove(&(topic.topic.clone(), topic.topic_id, data.partition_index));
                        partitions.extend(index.map(|index| (index, data)));
                    }
                }
                Ok(FetchReply { broker, connection, asked_at, partitions })
            });
        }
        Ok(())
    }

    /// Waits for a reply, and hands it to the readers. Nothing is lost if this is cancelled.
    pub async fn receive(&mut self, cluster: &mut KafkaCluster, readers: &mut [PartitionReader]) -> Result<()> {
        let Some(reply) = self.in_flight.join_next().await else { return std::future::pending().await };
        let FetchReply { broker, connection, asked_at, partitions } = reply.map_err(Error::internal)??;
        self.busy_brokers.remove(&broker);
        cluster.give_back(broker, connection);
        for (index, data) in partitions {
            let reader = &mut readers[index];
            let before = reader.fetched;
            reader.accept(data, asked_at).map_err(|error| error.context(reader.place_text()))?;
            if reader.fetched != before {
                self.last_served.insert(broker, index);
            }
        }
        Ok(())
    }
}
