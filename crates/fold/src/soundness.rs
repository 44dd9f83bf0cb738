//! Whether an object is what its manifest says, judged by the checksums that it was written with. No row is decoded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Bitmap, File, KeyIndex};
use silt_core::{Error, ErrorKind, Extent, FileId, ObjectName, PartId, Result};
use silt_delta::checkpoint::{Manifest, SavedSpan};
use silt_host::Cores;
use silt_part::index::IndexReader;
use silt_part::{DeleteBitmap, FileLayout};
use silt_store::Store;

/// What a manifest expects of one object.
#[derive(Serialize, Deserialize)]
pub enum Expected {
    Parquet { footer: Range<u64>, checksum: u32 },
    Index(KeyIndex),
    Bitmaps(Vec<(PartId, Bitmap)>),
    Pack(Vec<SavedSpan>),
}

pub type Expectations = BTreeMap<ObjectName, Arc<Expected>>;

pub fn expected_by(manifest: &Manifest) -> Expectations {
    let files = manifest.state.catalog.tablets.values().flat_map(|tablet| tablet.files.values());
    let mut all = of_files(files.chain(manifest.files_to_replay()));
    all.extend(of_packs(manifest));
    all
}

pub(crate) fn of_files<'a>(files: impl IntoIterator<Item = &'a Arc<File>>) -> Expectations {
    let (mut all, mut bitmaps) = (Vec::new(), Vec::new());
    for file in files {
        if let Some(Extent { object, bytes }) = file.footer.clone() {
            all.push((object, Expected::Parquet { footer: bytes, checksum: file.footer_checksum }));
        }
        all.push((file.index.object.clone(), Expected::Index(file.index.clone())));
        bitmaps.extend(file.bitmap.clone().map(|bitmap| (file.id, bitmap)));
    }
    all.into_iter().map(|(name, expected)| (name, Arc::new(expected))).chain(of_bitmaps(bitmaps)).collect()
}

pub(crate) fn of_bitmaps(bitmaps: impl IntoIterator<Item = (FileId, Bitmap)>) -> Expectations {
    let mut objects = BTreeMap::<_, Vec<_>>::new();
    for (file, bitmap) in bitmaps {
        objects.entry(bitmap.extent.object.clone()).or_default().push((PartId::File(file), bitmap));
    }
    objects.into_iter().map(|(name, bitmaps)| (name, Arc::new(Expected::Bitmaps(bitmaps)))).collect()
}

pub(crate) fn of_packs(manifest: &Manifest) -> Expectations {
    let mut packs = BTreeMap::<_, Vec<_>>::new();
    manifest.spans().for_each(|span| packs.entry(span.extent().object.clone()).or_default().push(span));
    packs.into_iter().map(|(name, spans)| (name, Arc::new(Expected::Pack(spans)))).collect()
}

impl Expected {
    /// The object may be larger if it has bitmaps that are no longer used.
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Parquet { footer, .. } => footer.end,
            Self::Index(index) => index.size_bytes,
            Self::Bitmaps(bitmaps) => bitmaps.iter().map(|(_, bitmap)| bitmap.extent.bytes.end).max().unwrap_or(0),
            Self::Pack(spans) => spans.first().map_or(0, SavedSpan::pack_bytes),
        }
    }

    /// Where each of the parts begins that are verified by themselves.
    pub fn part_starts(&self) -> Vec<u64> {
        match self {
            Self::Parquet { .. } | Self::Index(_) => vec![0],
            Self::Bitmaps(bitmaps) => bitmaps.iter().map(|(_, bitmap)| bitmap.extent.bytes.start).collect(),
            Self::Pack(spans) => spans.iter().map(|span| span.extent().bytes.start).collect(),
        }
    }

    /// Reads the object, and fails with its name unless it is sound. A damaged bitmap is replaced with its repair.
    pub async fn read(self: &Arc<Self>, store: &Store, cores: &Cores, name: &ObjectName) -> Result<Bytes> {
        let verify = async |bytes: Bytes| {
            let expected = self.clone();
            cores.background(move || expected.verify(&bytes).map(|()| bytes)).await.map_err(|it| it.context(name))
        };
        match (async { verify(store.get(name).await?).await }.await, &**self) {
            (Err(damage), Self::Bitmaps(bitmaps)) if damage.kind == ErrorKind::Corrupt => {
                let mut bytes = Vec::from(store.get_if_present(name).await?.unwrap_or_default());
                bytes.resize(bytes.len().max(self.size_bytes() as usize), 0);
                for (_, Bitmap { extent, .. }) in bitmaps {
                    let repair = store.get_if_present(&extent.repair()).await?;
                    if let Some(repair) = repair.filter(|repair| repair.len() as u64 == extent.size_bytes()) {
                        bytes[extent.bytes.start as usize..extent.bytes.end as usize].copy_from_slice(&repair);
                    }
                }
                verify(bytes.into()).await.map_err(|_| damage)
            }
            (outcome, _) => outcome,
        }
    }

    fn verify(&self, bytes: &Bytes) -> Result<()> {
        let part = |range: &Range<u64>| match bytes.get(range.start as usize..range.end as usize) {
            Some(part) => Ok(bytes.slice_ref(part)),
            None => Err(Error::corrupt(format!("it has {} bytes, not {}", bytes.len(), range.end))),
        };
        match self {
            Self::Parquet { footer, checksum } => FileLayout::parse(part(footer)?, *checksum)?.verify(bytes),
            Self::Index(KeyIndex { digest: None, .. }) => IndexReader::from_bytes(bytes.clone())?.verify(),
            Self::Index(index) if index.digest == Some(KeyIndex::digest_of(index.size_bytes, |it| part(&it))?) => {
                Ok(())
            }
            Self::Index(_) => Err(Error::corrupt("it fails its checksum")),
            Self::Bitmaps(bitmaps) => bitmaps
                .iter()
                .try_for_each(|(id, it)| DeleteBitmap::decode(&part(&it.extent.bytes)?, *id, it).map(drop)),
            Self::Pack(spans) => spans.iter().try_for_each(|span| span.verify(&part(&span.extent().bytes)?)),
        }
    }
}
