//! Proves that a server has the history that was followed. GTIDs cannot, since a server that has gone back uses them again.
//!
//! Each position is committed with a witness, which has three kinds of evidence:
//!
//! | evidence                        | why it holds                                  | what it outlasts           |
//! |---------------------------------|-----------------------------------------------|----------------------------|
//! | the server's life               | until a restart or a reset, a log only grows  | any purge                  |
//! | a place in a file of the log    | after either, no older file is written again  | a restart, and older files |
//! | the last transaction's digest   | a replica logs the same rows, with their time | a failover                 |
//!
//! In any new life, the server's rows are then [compared](super::compare) too.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::Result;
use silt_core::catalog::SourceServer;

use super::binlog::{self, BinlogEvent, LogStart};
use super::connection::{MysqlConnection, is_gap};
use super::gtids::{Gtid, GtidSet};
use super::server::{ServerState, fingerprint, log_end};
use super::trail::{LogPlace, LogTrail, SeenTransaction};
use crate::run::SourceRun;
use crate::socket::number;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct BinlogWitness {
    pub server: ServerState,
    /// The fingerprint of the connection as the user last gave it.
    pub connection: u64,
    pub place: LogPlace,
    /// There is none if the log had none left when the tables were copied.
    pub last: Option<SeenTransaction>,
}

pub(super) enum ServerHistory {
    /// With the witness that this server is to show from now on.
    Proved(BinlogWitness),
    Doubted(&'static str),
}

pub(super) fn connection_fingerprint(server: &SourceServer) -> u64 {
    let password = server.sealed_password.as_deref().unwrap_or_default();
    fingerprint([server.url.as_bytes(), server.identity.as_bytes(), password].concat())
}

impl BinlogWitness {
    pub fn numbers(&self) -> Vec<(String, u64)> {
        let SeenTransaction { gtid, digest } = self.last.clone().unwrap_or_default();
        let numbers = [
            ("installation", self.server.installation),
            ("life", self.server.life),
            ("durable", self.server.is_durable.into()),
            ("relays", self.server.logs_replicated.into()),
            ("replica", self.server.has_replicated.into()),
            ("connection", self.connection),
            ("file", self.place.file),
            ("made", self.place.made_at_seconds),
            ("offset", self.place.offset),
            ("uuid", (gtid.origin >> 64) as u64),
            ("origin", gtid.origin as u64),
            ("writer", gtid.server.map_or(0, |id| u64::from(id) + 1)),
            ("last", gtid.last),
            ("digest", digest),
        ];
        numbers.map(|(name, number)| (name.to_owned(), number)).into()
    }

    /// A position that data version 16 committed has none.
    pub fn from_numbers(numbers: Vec<(String, u64)>) -> Option<Self> {
        let numbers = BTreeMap::from_iter(numbers);
        let get = |name: &str| numbers.get(name).copied().unwrap_or(0);
        let gtid = Gtid {
            origin: u128::from(get("uuid")) << 64 | u128::from(get("origin")),
            server: get("writer").checked_sub(1).map(|id| id as u32),
            last: get("last"),
        };
        Some(Self {
            server: ServerState {
                installation: *numbers.get("installation")?,
                life: get("life"),
                is_durable: get("durable") == 1,
                logs_replicated: get("relays") == 1,
                has_replicated: get("replica") == 1,
            },
            connection: get("connection"),
            place: LogPlace { file: get("file"), made_at_seconds: get("made"), offset: get("offset") },
            last: (gtid.last > 0).then(|| SeenTransaction { gtid, digest: get("digest") }),
        })
    }
}

/// Reads parts of one server's log. Each takes a connection of its own.
pub(super) struct LogProbe<'a> {
    pub run: &'a SourceRun,
    pub server: ServerState,
}

impl LogProbe<'_> {
    /// The witness of a position that was not reached by following, from the file and offset at which the log now ends.
    pub async fn witness(&self, (name, offset): (String, u64), position: &GtidSet) -> Result<BinlogWitness> {
        let mut reader = self.read(LogStart::File(&name, LogPlace::FIRST_OFFSET)).await?;
        while !matches!(reader.next().await?, Some(BinlogEvent::FileBegun { .. }) | None) {}
        let place = LogPlace { offset, ..reader.trail.place };
        drop(reader);
        let mut lasts = Vec::new();
        for gtid in position.lasts() {
            lasts.extend(self.find(position, gtid).await?);
        }
        let last = lasts.into_iter().max_by_key(|(_, end)| (end.made_at_seconds, end.offset)).map(|(last, _)| last);
        Ok(self.witness_at(place, last))
    }

    fn witness_at(&self, place: LogPlace, last: Option<SeenTransaction>) -> BinlogWitness {
        BinlogWitness { server: self.server, connection: connection_fingerprint(&self.run.source.server), place, last }
    }

    pub async fn prove(
        &self,
        origin: &mut MysqlConnection,
        position: &GtidSet,
        known: &BinlogWitness,
    ) -> Result<ServerHistory> {
        const UNSHOWN: &str = "the server's log is not the one that was followed, or no longer reaches back to it";
        let is_same_server = self.server.installation == known.server.installation;
        // MySQL's GTIDs name the server that they came from. Any two of MariaDB may have the same.
        let is_replica = !is_same_server
            && match origin.is_mariadb {
                true => self.server.has_replicated && known.last.is_some(),
                false => !position.lasts().is_empty(),
            };
        let mut end_of_last = None;
        let mut last_here = known.last.clone();
        if let Some(last) = &known.last
            && let Some((found, end)) = self.find(position, &last.gtid).await?
        {
            // A replica may log more of its rows' columns, or leave out those that were rolled back.
            let is_alike = found.gtid == last.gtid && (!origin.is_mariadb || found.seconds() == last.seconds());
            if found != *last && !(is_replica && is_alike) {
                return Ok(ServerHistory::Doubted("the server has another transaction in place of the source's last"));
            }
            end_of_last = Some(end);
            last_here = Some(found);
        }
        let mut place = known.place;
        if self.server.life != known.server.life {
            if !is_same_server {
                // Two servers may well make files of one name in one second.
                let Some(end) = end_of_last else {
                    // A replica may have purged all that the source has. The comparison of its rows is then the only proof.
                    if !is_replica || !self.can_follow(position).await? {
                        return Ok(ServerHistory::Doubted(UNSHOWN));
                    }
                    let place = self.witness(log_end(origin).await?, position).await?.place;
                    return Ok(ServerHistory::Proved(self.witness_at(place, last_here)));
                };
                place = end;
            } else if self.server.has_replicated && !known.server.logs_replicated {
                return Ok(ServerHistory::Doubted("the server may have been a replica without log_slave_updates"));
            }
            let Some(crashes) = self.crashes_since(origin, place).await? else {
                return Ok(ServerHistory::Doubted(UNSHOWN));
            };
            if crashes > 0 && !(known.server.is_durable && self.server.is_durable) {
                return Ok(ServerHistory::Doubted(
                    "the server has crashed, after which its log is sure to match its tables only with \
                     sync_binlog = 1 and innodb_flush_log_at_trx_commit = 1",
                ));
            }
        }
        Ok(ServerHistory::Proved(self.witness_at(place, last_here)))
    }

    /// The part of the log that ends with the position's last transaction.
    pub async fn followed_part(&self, position: &GtidSet) -> Result<FollowedPart> {
        let mut ends = Vec::new();
        for gtid in position.lasts() {
            ends.extend(self.find(position, gtid).await?.map(|(_, end)| end));
        }
        let mut origin = self.server.connect(&self.run.address()?).await?;
        let mut files = Vec::from_iter(origin.query("SHOW BINARY LOGS").await?.iter().map(|[name]| fingerprint(name)));
        origin.quit().await?;
        let index = |end: &LogPlace| files.iter().position(|file| *file == end.file);
        let end = ends.into_iter().max_by_key(|end| (index(end), end.offset)).unwrap_or_default();
        files.truncate(index(&end).unwrap_or(0));
        Ok(FollowedPart { whole_files: files.into_iter().collect(), end })
    }

    pub async fn can_follow(&self, position: &GtidSet) -> Result<bool> {
        Ok(self.read(LogStart::After(position)).await?.next().await?.is_some())
    }

    /// One of the position's last transactions and where it ends, if the log has it.
    async fn find(&self, position: &GtidSet, gtid: &Gtid) -> Result<Option<(SeenTransaction, LogPlace)>> {
        let mut reader = self.read(LogStart::Near(&position.before(gtid))).await?;
        while reader.next().await?.is_some() {
            if let Some(found) = reader.trail.last.take_if(|found| found.gtid.origin == gtid.origin) {
                return Ok((found.gtid.last == gtid.last).then_some((found, reader.trail.place)));
            }
        }
        Ok(None)
    }

    /// How many files from this place on were never closed, if the log has the place.
    async fn crashes_since(&self, origin: &mut MysqlConnection, place: LogPlace) -> Result<Option<usize>> {
        let files: Vec<[String; 2]> = origin.query("SHOW BINARY LOGS").await?;
        let Some(first) = files.iter().position(|[name, _]| fingerprint(name) == place.file) else { return Ok(None) };
        let [name, length] = &files[first];
        if number::<u64>(length)? < place.offset {
            return Ok(None);
        }
        let mut reader = self.read(LogStart::File(name, place.offset)).await?;
        let (mut begun, mut closed) = (0, 0);
        while let Some(event) = reader.next().await? {
            match event {
                BinlogEvent::FileBegun { seconds } if begun == 0 && seconds != place.made_at_seconds => break,
                BinlogEvent::FileBegun { .. } if first + begun + 1 == files.len() => {
                    return Ok(Some(begun.saturating_sub(closed)));
                }
                BinlogEvent::FileBegun { .. } => begun += 1,
                BinlogEvent::FileClosed => closed += 1,
                _ => {}
            }
        }
        Ok(None)
    }

    pub async fn read(&self, start: LogStart<'_>) -> Result<LogReader> {
        let mut origin = self.server.connect(&self.run.address()?).await?;
        binlog::request(self.run, &mut origin, start).await?;
        Ok(LogReader { origin, trail: LogTrail::default(), has_ended: false, event_end: LogPlace::default() })
    }
}

/// A transaction in it that the position lacks is a replica's own, and would be followed out of its order.
pub(super) struct FollowedPart {
    whole_files: BTreeSet<u64>,
    end: LogPlace,
}

impl FollowedPart {
    /// Whether it has the event that ends there.
    pub fn has(&self, end: LogPlace) -> bool {
        self.whole_files.contains(&end.file) || (end.file == self.end.file && end.offset < self.end.offset)
    }
}

pub(super) struct LogReader {
    origin: MysqlConnection,
    pub trail: LogTrail,
    /// Whether it has been sent all that the log has.
    pub has_ended: bool,
    /// Where the last event ended.
    pub event_end: LogPlace,
}

impl LogReader {
    pub fn has_reached(&self, (file, offset): &(String, u64)) -> bool {
        self.trail.place.offset >= *offset && self.trail.place.file == fingerprint(file)
    }

    /// There is none at the log's end, or if it lacks what was asked for.
    pub async fn next(&mut self) -> Result<Option<BinlogEvent>> {
        let packet = match self.origin.next_row().await {
            Err(error) if is_gap(&error) => return Ok(None),
            packet => packet?,
        };
        self.has_ended = packet.is_none();
        let Some(packet) = packet else { return Ok(None) };
        let (event, header) = BinlogEvent::read(packet, self.origin.was_cut_short)?;
        self.trail.pass(&event, header)?;
        self.event_end = LogPlace { offset: header.end_offset, ..self.trail.place };
        Ok(Some(event))
    }
}
