//! Kafka's batches of records, in version 2 of their format.
//!
//! Debezium repeats its schema in every record, so a reply may unpack to fifty times its size. A batch is therefore unpacked only as far
//! as its records have been read.

use std::io::Read;

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, checksum};
use silt_core::{Error, Result, UnixMillis};
use tokio::time::Instant;

use crate::postgres::connection::OriginMessage;
use crate::run::cannot_follow;
use crate::socket::malformed;

const HEADER_BYTES: usize = 61;
const MAX_UNPACKED_BYTES: usize = 64 << 20;
const CHUNK_BYTES: u64 = 32 << 10;
const MAX_VARINT_BYTES: usize = 10;
/// Java's clients put Snappy's blocks in a framing that begins so. Others send one bare block.
const SNAPPY_FRAMING: &[u8] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";

mod flag {
    pub const CODEC: u16 = 7;
    pub const HAS_BROKERS_TIME: u16 = 8;
    pub const TRANSACTIONAL: u16 = 16;
    pub const CONTROL: u16 = 32;
}

/// They are sent in this order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum KeyChangeHalf {
    Delete,
    Create,
}

#[derive(Clone, Copy)]
pub(super) struct RecordArrival {
    pub at: Instant,
    /// Every record that the partition had at this time had arrived before.
    pub whole_at: UnixMillis,
}

#[derive(Clone)]
pub(super) struct KafkaRecord {
    pub arrival: RecordArrival,
    pub offset: i64,
    pub leader_epoch: i32,
    pub unix_millis: i64,
    pub key: Option<Bytes>,
    /// A tombstone has none.
    pub value: Option<Bytes>,
    /// Debezium's headers say so if the record is one of the two that stand for a change of key.
    pub half: Option<KeyChangeHalf>,
    /// A digest of the id that Debezium gives each start of its task. Older versions send none.
    pub task_run: Option<u64>,
}

/// Digests are stored, and are never zero.
impl KafkaRecord {
    pub fn key_digest(&self) -> u64 {
        checksum(CrcAlgorithm::Crc64Nvme, self.key.as_deref().unwrap_or_default()) | 1
    }

    /// It tells the record from another at its offset. A value ends with its position and times.
    pub fn digest(&self) -> u64 {
        let value = self.value.as_deref().unwrap_or_default();
        let end = crc32fast::hash(&value[value.len().saturating_sub(256)..]);
        (self.key_digest() ^ u64::from(end) << 32 ^ (self.unix_millis as u64) << 1) | 1
    }
}

pub(super) struct KafkaBatch {
    arrival: RecordArrival,
    pub first_offset: i64,
    pub last_offset: i64,
    pub leader_epoch: i32,
    pub producer: i64,
    flags: u16,
    first_millis: i64,
    last_millis: i64,
    records_left: u32,
    packed_bytes: usize,
    records: OriginMessage,
    /// What follows `records`, if the batch is compressed.
    chunks: Option<UnpackedChunks>,
}

type UnpackedChunks = Box<dyn Iterator<Item = Result<Vec<u8>>> + Send + Sync>;

impl KafkaBatch {
    /// Returns `None` at the end, where a reply may have a part of a batch.
    pub fn split_from(bytes: &mut Bytes, arrival: RecordArrival) -> Result<Option<Self>> {
        let size = bytes.get(8..12).map(|mut length| 12 + length.get_u32() as usize);
        let Some(size) = size.filter(|&size| size <= bytes.len()) else { return Ok(None) };
        let mut batch = bytes.split_to(size);
        if size < HEADER_BYTES || batch[16] != 2 {
            return Err(Error::unsupported("its records are not in the format of Kafka 0.11 or later"));
        }
        let first_offset = batch.get_i64();
        let _length = batch.get_u32();
        let leader_epoch = batch.get_i32();
        let _format = batch.get_u8();
        if u64::from(batch.get_u32()) != checksum(CrcAlgorithm::Crc32Iscsi, &batch)
            || !(0..1 << 62).contains(&first_offset)
        {
            return Err(Error::retry(format!("the batch at offset {first_offset} is corrupt")));
        }
        let flags = batch.get_u16();
        let last_offset = first_offset + i64::from(batch.get_u32());
        let [first_millis, last_millis, producer] = [(); 3].map(|()| batch.get_i64());
        let _producer_epoch_and_sequence = batch.get_uint(6);
        let records_left = batch.get_u32();
        let records = OriginMessage(batch);
        Ok(Some(Self {
            arrival,
            first_offset,
            last_offset,
            leader_epoch,
            producer,
            flags,
            first_millis,
            last_millis,
            records_left,
            packed_bytes: size,
            records,
            chunks: None,
        }))
    }

    /// Whether compaction has removed any of its records. None may have been read yet.
    pub fn is_thinned(&self) -> bool {
        i64::from(self.records_left) <= self.last_offset - self.first_offset
    }

    pub fn packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    /// Unpacks until `records` has so many bytes, or the batch ends.
    fn unpack_up_to(&mut self, bytes: usize) -> Result<()> {
        let Some(chunks) = self.chunks.as_mut().filter(|_| self.records.0.len() < bytes) else { return Ok(()) };
        let mut unpacked = self.records.0.to_vec();
        while unpacked.len() < bytes
            && let Some(chunk) = chunks.next()
        {
            unpacked.extend(chunk?);
        }
        self.records.0 = unpacked.into();
        Ok(())
    }

    pub fn is_transactional(&self) -> bool {
        self.flags & flag::TRANSACTIONAL != 0
    }

    /// Whether it only marks the end of its producer's transaction.
    pub fn is_control(&self) -> bool {
        self.flags & flag::CONTROL != 0
    }

    pub fn next_record(&mut self) -> Result<Option<KafkaRecord>> {
        if self.records_left == 0 {
            return Ok(None);
        }
        if self.flags & flag::CODEC != 0 {
            self.chunks = Some(unpack(self.flags & flag::CODEC, std::mem::take(&mut self.records.0))?);
            self.flags &= !flag::CODEC;
        }
        self.records_left -= 1;
        self.unpack_up_to(MAX_VARINT_BYTES)?;
        let length = varint(&mut OriginMessage(self.records.0.clone()))?;
        self.unpack_up_to(MAX_VARINT_BYTES + length.max(0) as usize)?;
        let record = &mut OriginMessage(counted(&mut self.records)?.ok_or_else(malformed)?);
        let _flags = record.u8()?;
        let own_millis = self.first_millis.saturating_add(varint(record)?);
        let unix_millis = if self.flags & flag::HAS_BROKERS_TIME == 0 { own_millis } else { self.last_millis };
        let offset = self.first_offset.saturating_add(varint(record)?);
        let (key, value) = (counted(record)?, counted(record)?);
        let mut half = None;
        let mut task_run = None;
        for _ in 0..varint(record)? {
            let (name, content) = (counted(record)?, counted(record)?);
            match name.as_deref() {
                Some(b"__debezium.newkey") => half = Some(KeyChangeHalf::Delete),
                Some(b"__debezium.oldkey") => half = Some(KeyChangeHalf::Create),
                Some(b"__debezium.context.runId") => {
                    task_run = content.map(|id| checksum(CrcAlgorithm::Crc64Nvme, &id))
                }
                _ => {}
            }
        }
        if !(self.first_offset..=self.last_offset).contains(&offset) {
            return Err(malformed());
        }
        Ok(Some(KafkaRecord {
            arrival: self.arrival,
            offset,
            leader_epoch: self.leader_epoch,
            unix_millis,
            key,
            value,
            half,
            task_run,
        }))
    }
}

fn varint(message: &mut OriginMessage) -> Result<i64> {
    let zigzag = prost::encoding::decode_varint(&mut message.0).map_err(|_| malformed())?;
    Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

fn counted(message: &mut OriginMessage) -> Result<Option<Bytes>> {
    usize::try_from(varint(message)?).ok().map(|length| message.bytes(length)).transpose()
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    cannot_follow(format!("its batch cannot be unpacked: {why}"))
}

fn check_size(unpacked_bytes: usize) -> Result<()> {
    if unpacked_bytes <= MAX_UNPACKED_BYTES { Ok(()) } else { Err(unreadable("it has over 64 MiB")) }
}

fn unpack(codec: u16, packed: Bytes) -> Result<UnpackedChunks> {
    let chunks: UnpackedChunks = match codec {
        1 => chunks_of(flate2::bufread::MultiGzDecoder::new(packed.reader())),
        2 if packed.starts_with(SNAPPY_FRAMING) => {
            let mut blocks = OriginMessage(packed.slice(SNAPPY_FRAMING.len()..));
            Box::new(std::iter::from_fn(move || {
                (!blocks.0.is_empty()).then(|| snappy_block(&blocks.value()?.ok_or_else(malformed)?))
            }))
        }
        2 => Box::new(std::iter::once_with(move || snappy_block(&packed))),
        3 => chunks_of(lz4_flex::frame::FrameDecoder::new(packed.reader())),
        4 => chunks_of(zstd::Decoder::with_buffer(packed.reader()).map_err(unreadable)?),
        _ => return Err(unreadable(format!("codec {codec} is unknown"))),
    };
    let mut unpacked_bytes = 0;
    Ok(Box::new(chunks.fuse().map(move |chunk| {
        unpacked_bytes += chunk.as_ref().map_or(0, Vec::len);
        check_size(unpacked_bytes).and(chunk)
    })))
}

fn chunks_of(mut reader: impl Read + Send + Sync + 'static) -> UnpackedChunks {
    Box::new(std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        let read = reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk);
        read.map(|bytes| (bytes > 0).then_some(chunk)).map_err(unreadable).transpose()
    }))
}

fn snappy_block(block: &[u8]) -> Result<Vec<u8>> {
    check_size(snap::raw::decompress_len(block).map_err(unreadable)?)?;
    snap::raw::Decoder::new().decompress_vec(block).map_err(unreadable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_may_not_unpack_without_bound() {
        let zeros = vec![0; MAX_UNPACKED_BYTES + 1];
        let by_snappy = snap::raw::Encoder::new().compress_vec(&zeros).unwrap();
        for (codec, packed) in [(2, by_snappy), (4, zstd::encode_all(&zeros[..], 1).unwrap())] {
            let outcome = unpack(codec, packed.into()).unwrap().try_for_each(|chunk| chunk.map(drop));
            assert!(outcome.is_err_and(|error| error.message.contains("64 MiB")));
        }
    }
}
