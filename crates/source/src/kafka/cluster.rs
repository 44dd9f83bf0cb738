//! A cluster of Kafka: how to get in, which broker leads each partition, and where the partitions begin and end.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::fetch_request::FetchTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{DescribeConfigsRequest, ListOffsetsRequest, MetadataRequest, TopicName};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use tokio::time::timeout;

use super::connection::{BrokerConnection, check};
use crate::address::OriginAddress;
use crate::socket::{CONNECT_TIMEOUT, OriginSocket, broken};
use crate::tls::TlsMode;

/// In place of a time, these ask for a partition's first offset, and for the one after its last committed record.
pub(super) const EARLIEST: i64 = -2;
pub(super) const LATEST: i64 = -1;
pub(super) const READ_COMMITTED: i8 = 1;
const MAX_PARTITIONS: usize = 10_000;
const TOPIC_RESOURCE: i8 = 2;

#[derive(Clone, Copy)]
pub(super) struct Compaction {
    /// Kafka tells only a user who has the right to ask.
    pub is_compacted: Option<bool>,
    pub keeps_deletes_millis: u64,
}

impl Compaction {
    const UNKNOWN: Self = Self { is_compacted: None, keeps_deletes_millis: 600_000 };
}

#[derive(Clone, PartialEq)]
pub(super) struct ClusterLayout {
    pub identity: String,
    brokers: BTreeMap<i32, (String, u16)>,
    /// Those that exist, of the ones that were asked for.
    pub topics: BTreeMap<String, TopicLayout>,
}

#[derive(Clone, PartialEq)]
pub(super) struct TopicLayout {
    /// It has the topic's name and id, and no partitions.
    pub heading: FetchTopic,
    pub leaders: BTreeMap<i32, i32>,
}

impl TopicLayout {
    pub fn id(&self) -> String {
        self.heading.topic_id.to_string()
    }
}

impl ClusterLayout {
    pub async fn ask(broker: &mut BrokerConnection, names: &[String]) -> Result<Self> {
        let named =
            names.iter().map(|name| MetadataRequestTopic::default().with_name(Some(TopicName(name.clone().into()))));
        let request =
            MetadataRequest::default().with_topics(Some(named.collect())).with_allow_auto_topic_creation(false);
        let reply = broker.ask(4..=12, &request).await?;
        let mut topics = BTreeMap::new();
        for topic in
            reply.topics.into_iter().filter(|it| it.error_code != ResponseError::UnknownTopicOrPartition.code())
        {
            let name = topic.name.unwrap_or_default();
            check(topic.error_code).map_err(|error| error.context(format!("topic '{}'", name.as_str())))?;
            let leaders = topic.partitions.iter().map(|it| (it.partition_index, it.leader_id.0)).collect();
            let heading = FetchTopic::default().with_topic(name.clone()).with_topic_id(topic.topic_id);
            topics.insert(name.to_string(), TopicLayout { heading, leaders });
        }
        if topics.values().map(|topic| topic.leaders.len()).sum::<usize>() > MAX_PARTITIONS {
            let message = format!("a source may have {MAX_PARTITIONS} partitions: divide its topics among several");
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        }
        let brokers = reply.brokers.iter().map(|it| (it.node_id.0, (it.host.to_string(), it.port as u16))).collect();
        Ok(Self { identity: format!("cluster {}", reply.cluster_id.unwrap_or_default()), brokers, topics })
    }

    pub fn topic(&self, name: &str) -> Result<&TopicLayout> {
        self.topics.get(name).ok_or_else(|| Error::retry(format!("topic '{name}' does not exist")))
    }
}

/// Kafka cannot be asked whether it wants TLS, or which mechanism a user has. So each way that the address allows is tried.
#[derive(Clone, Copy)]
struct WayIn {
    has_tls: bool,
    mechanism: Option<&'static str>,
}

impl WayIn {
    fn all(address: &OriginAddress) -> Vec<Self> {
        let has_login = !address.user.is_empty();
        let tls: &[bool] = match address.tls.mode() {
            TlsMode::Disable => &[false],
            TlsMode::Prefer if has_login || address.tls.is_given() => &[true, false],
            TlsMode::Allow | TlsMode::Prefer => &[false, true],
            _ => &[true],
        };
        let mechanisms = if has_login { address.mechanisms.iter().copied().map(Some).collect() } else { vec![None] };
        tls.iter().flat_map(|&has_tls| mechanisms.iter().map(move |&mechanism| Self { has_tls, mechanism })).collect()
    }

    async fn enter(self, socket: OriginSocket, address: &OriginAddress) -> Result<BrokerConnection> {
        in_time(async {
            let socket = if self.has_tls { socket.encrypt(address).await? } else { socket };
            BrokerConnection::open(socket, address, self.mechanism).await
        })
        .await
    }
}

async fn in_time<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(CONNECT_TIMEOUT, Box::pin(step)).await.map_err(|_| broken("there was no answer in 10 s"))?
}

pub(super) struct KafkaCluster {
    address: OriginAddress,
    way: WayIn,
    pub layout: ClusterLayout,
    /// The connection by which the cluster was found.
    first: Option<BrokerConnection>,
    idle: BTreeMap<i32, BrokerConnection>,
}

impl KafkaCluster {
    pub async fn open(address: &OriginAddress, topics: &[String]) -> Result<Self> {
        let mut failures = Vec::new();
        for (host, port) in [(address.host.clone(), address.port)].into_iter().chain(address.other_hosts.clone()) {
            let place = format!("{host}:{port}");
            let address = address.at(host, port);
            for way in WayIn::all(&address) {
                let socket = match in_time(OriginSocket::dial(&address)).await {
                    Ok(socket) => socket,
                    Err(error) => {
                        failures.push(format!("{place}: {error}"));
                        break;
                    }
                };
                let survey = async {
                    let mut first = way.enter(socket, &address).await?;
                    // A broker that wants a login hangs up at the first real request.
                    ClusterLayout::ask(&mut first, &[]).await.map_err(|error| error.context("it may need a login"))?;
                    Ok::<_, Error>(first)
                };
                match survey.await {
                    Ok(mut first) => {
                        let layout = ClusterLayout::ask(&mut first, topics).await?;
                        return Ok(Self { address, way, layout, first: Some(first), idle: BTreeMap::new() });
                    }
                    Err(error) => {
                        failures.push(format!("{place} {} TLS: {error}", if way.has_tls { "with" } else { "without" }))
                    }
                }
            }
        }
        failures.dedup();
        Err(Error::retry(failures.join("; ")))
    }

    /// Another handle on the same cluster.
    pub fn fork(&mut self) -> Self {
        Self {
            address: self.address.clone(),
            way: self.way,
            layout: self.layout.clone(),
            first: self.first.take(),
            idle: BTreeMap::new(),
        }
    }

    pub async fn ask_layout(&mut self, topics: &[String]) -> Result<ClusterLayout> {
        let first = self.first.as_mut().ok_or_else(|| Error::internal("a fork has taken the first connection"))?;
        ClusterLayout::ask(first, topics).await
    }

    pub async fn borrow(&mut self, broker: i32) -> Result<BrokerConnection> {
        if let Some(connection) = self.idle.remove(&broker) {
            return Ok(connection);
        }
        let (host, port) =
            self.layout.brokers.get(&broker).cloned().ok_or_else(|| Error::retry("a partition has no leader"))?;
        let place = format!("broker {broker} at {host}:{port}");
        let address = self.address.at(host, port);
        let connect = async { self.way.enter(in_time(OriginSocket::dial(&address)).await?, &address).await };
        connect.await.map_err(|error| error.context(place))
    }

    pub fn give_back(&mut self, broker: i32, connection: BrokerConnection) {
        self.idle.insert(broker, connection);
    }

    pub async fn has_new_partitions(&mut self, name: &str) -> Result<bool> {
        let known = &self.layout.topic(name)?.leaders;
        let (partitions, leader) = (known.len(), known.values().next().copied().unwrap_or(-1));
        let mut broker = self.borrow(leader).await?;
        let layout = ClusterLayout::ask(&mut broker, &[name.to_owned()]).await?;
        self.give_back(leader, broker);
        Ok(layout.topic(name)?.leaders.len() > partitions)
    }

    pub async fn compaction_of(&mut self, name: &str) -> Result<Compaction> {
        const SETTINGS: [&str; 2] = ["cleanup.policy", "delete.retention.ms"];
        let topic = DescribeConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(name.to_owned().into())
            .with_configuration_keys(Some(SETTINGS.map(Into::into).into()));
        let leader = self.layout.topic(name)?.leaders.values().next().copied().unwrap_or(-1);
        let mut broker = self.borrow(leader).await?;
        if broker.version_of::<DescribeConfigsRequest>(1..=4).is_err() {
            return Ok(Compaction::UNKNOWN);
        }
        let reply = broker.ask(1..=4, &DescribeConfigsRequest::default().with_resources(vec![topic])).await?;
        self.give_back(leader, broker);
        let told = reply.results.iter().flat_map(|result| &result.configs);
        Ok(match SETTINGS.map(|name| told.clone().find(|it| *it.name == *name).and_then(|it| it.value.as_deref())) {
            [Some(policy), Some(millis)] if let Ok(keeps_deletes_millis) = millis.parse() => {
                Compaction { is_compacted: Some(policy.contains("compact")), keeps_deletes_millis }
            }
            _ => Compaction::UNKNOWN,
        })
    }

    /// For each partition, the offset of the first committed record at or after a time, or -1 if there is none.
    pub async fn offsets_at(&mut self, name: &str, unix_millis: i64) -> Result<BTreeMap<i32, i64>> {
        let topic = self.layout.topic(name)?.clone();
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for (&partition, &leader) in &topic.leaders {
            let wanted = ListOffsetsPartition::default().with_partition_index(partition).with_timestamp(unix_millis);
            by_leader.entry(leader).or_default().push(wanted);
        }
        let mut offsets = BTreeMap::new();
        for (leader, partitions) in by_leader {
            let topics =
                vec![ListOffsetsTopic::default().with_name(topic.heading.topic.clone()).with_partitions(partitions)];
            let request =
                ListOffsetsRequest::default().with_replica_id((-1).into()).with_isolation_level(READ_COMMITTED);
            let mut broker = self.borrow(leader).await?;
            let reply = broker.ask(2..=6, &request.with_topics(topics)).await?;
            self.give_back(leader, broker);
            for partition in reply.topics.iter().flat_map(|topic| &topic.partitions) {
                check(partition.error_code).map_err(|error| error.context(format!("topic '{name}'")))?;
                offsets.insert(partition.partition_index, partition.offset);
            }
        }
        if offsets.keys().eq(topic.leaders.keys()) { Ok(offsets) } else { Err(broken("Kafka left out a partition")) }
    }
}
