//! A part's tombstones up to some LSN, in the form that reaches the store.

use roaring::RoaringBitmap;
use silt_core::envelope::Format;
use silt_core::{Error, Lsn, PartId, Result};

pub(crate) const FORMAT: Format = Format { name: "a delete bitmap", magic: *b"SDEL" };

/// The part and the snapshot that a bitmap is of. The bitmap follows, in Roaring's portable format.
pub(crate) type Owner = (PartId, Lsn);

/// The dead rows of one part at one snapshot. It has no `Default`: "not loaded yet" must never be mistaken for
/// "nothing deleted".
#[derive(Clone, Debug, PartialEq)]
pub struct DeleteBitmap {
    pub part: PartId,
    pub as_of: Lsn,
    pub dead: RoaringBitmap,
}

impl DeleteBitmap {
    pub fn encode(&self, out: &mut Vec<u8>) {
        FORMAT.wrap(out, |out| {
            postcard::to_io::<Owner, _>(&(self.part, self.as_of), &mut *out).expect("writing to memory cannot fail");
            self.dead.serialize_into(out).expect("writing to memory cannot fail");
        });
    }

    /// Reads the bitmap that the catalog says `part` has, and refuses any other.
    pub fn decode(bytes: &[u8], part: PartId, published: &silt_core::catalog::Bitmap) -> Result<Self> {
        let corrupt = |why: &dyn std::fmt::Display| Error::corrupt(format!("the delete bitmap of {part}: {why}"));
        let (owner, dead) = FORMAT.payload(bytes)?.take::<Owner>()?;
        let dead = RoaringBitmap::deserialize_from(dead).map_err(|error| corrupt(&error))?;
        if (part, published.as_of) != owner || dead.len() != u64::from(published.dead) {
            return Err(corrupt(&"it is not the one that the catalog names"));
        }
        Ok(Self { part, as_of: published.as_of, dead })
    }
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::Bitmap;
    use silt_core::{Extent, FileId, JobId};

    use super::*;

    #[test]
    fn only_the_published_bitmap_is_accepted() {
        let part = |serial| PartId::File(FileId { job: JobId(1), serial });
        let bitmap = DeleteBitmap { part: part(0), as_of: Lsn(15), dead: [3, 7, 40].into() };
        let mut bytes = Vec::new();
        bitmap.encode(&mut bytes);
        let published = Bitmap { extent: Extent { object: "x".into(), bytes: 0..0 }, as_of: Lsn(15), dead: 3 };
        assert_eq!(DeleteBitmap::decode(&bytes, part(0), &published), Ok(bitmap));
        assert!(DeleteBitmap::decode(&bytes, part(1), &published).is_err());
        assert!(DeleteBitmap::decode(&bytes, part(0), &Bitmap { dead: 4, ..published.clone() }).is_err());
        assert!(DeleteBitmap::decode(&[], part(0), &published).is_err());
    }
}
