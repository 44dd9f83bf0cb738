//! Whether an object is what its manifest says, judged by the checksums that it was written with. No row is decoded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{Bitmap, File, KeyIndex};
use silt_core::{Error, ErrorKind, ObjectName, PartId, Result};
use silt_delta::checkpoint::{Manifest, SavedSpan};
use silt_host::Cores;
use silt_part::index::IndexReader;
use silt_part::{DeleteBitmap, FileLayout};
use silt_store::Store;

/// What a manifest expects of one object.
pub enum Expected {
    Parquet(Arc<File>),
    Index(KeyIndex),
    Bitmaps(Vec<(PartId, Bitmap)>),
    Pack(Vec<SavedSpan>),
}

pub fn expected_by(manifest: &Manifest) -> BTreeMap<ObjectName, Arc<Expected>> {
    let (mut all, mut bitmaps, mut packs) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for file in manifest.state.catalog.tablets.values().flat_map(|tablet| tablet.files.values()) {
        all.extend(file.footer.as_ref().map(|footer| (footer.object.clone(), Expected::Parquet(file.clone()))));
        all.push((file.index.object.clone(), Expected::Index(file.index.clone())));
        if let Some(bitmap) = &file.bitmap {
            bitmaps.entry(bitmap.extent.object.clone()).or_default().push((PartId::File(file.id), bitmap.clone()));
        }
    }
    manifest.spans().for_each(|span| packs.entry(span.extent().object.clone()).or_default().push(span));
    all.extend(bitmaps.into_iter().map(|(name, bitmaps)| (name, Expected::Bitmaps(bitmaps))));
    all.extend(packs.into_iter().map(|(name, spans)| (name, Expected::Pack(spans))));
    all.into_iter().map(|(name, expected)| (name, Arc::new(expected))).collect()
}

impl Expected {
    /// The object may be larger if it has bitmaps that are no longer used.
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Parquet(file) => file.size_bytes(),
            Self::Index(index) => index.size_bytes,
            Self::Bitmaps(bitmaps) => bitmaps.iter().map(|(_, bitmap)| bitmap.extent.bytes.end).max().unwrap_or(0),
            Self::Pack(spans) => spans.first().map_or(0, SavedSpan::pack_bytes),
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
            Self::Parquet(file) => {
                let footer = part(&file.footer.as_ref().expect("a Parquet object has a footer").bytes)?;
                FileLayout::parse(footer, file.footer_checksum)?.verify(bytes)
            }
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
