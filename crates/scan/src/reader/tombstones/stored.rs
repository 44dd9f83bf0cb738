//! Tombstones as the disk cache holds them and peers lend them. They keep their order, so that after a time on disk they
//! still serve the snapshots that they served before.

use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};

use super::{BLOCK_WORDS, BlockTombstones, TombstoneHistory, TombstonePrefix, flip};

#[derive(Serialize, Deserialize)]
pub(in crate::reader) struct StoredTombstones {
    pub(super) base: u32,
    pub(super) count: u32,
    pub(super) blocks: Result<Vec<Option<StoredBlock>>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredBlock {
    /// After the part's first `base` tombstones.
    pub mask: Option<Vec<u64>>,
    pub tombstones: Vec<(u32, u16)>,
}

impl From<&TombstonePrefix> for StoredTombstones {
    fn from(prefix: &TombstonePrefix) -> Self {
        let (history, count) = (prefix.history.lock(), prefix.count);
        let stored = |block: &BlockTombstones| {
            // The masks are wound back on copies, because queries want them where they are.
            let mut mask = block.mask.as_ref().filter(|_| block.dead_in_bitmap > 0).map(|it| it.typed_data().to_vec());
            if let Some(words) = &mut mask {
                block.tombstones[..block.applied].iter().try_for_each(|&(_, row)| flip(words, row, false))?;
            }
            let tombstones = block.tombstones.iter().copied().take_while(|&(number, _)| number < count).collect();
            Ok(StoredBlock { mask, tombstones })
        };
        let blocks = history.blocks.iter().map(|block| block.as_ref().map(stored).transpose()).collect();
        Self { base: history.base, count, blocks }
    }
}

impl TryFrom<StoredTombstones> for TombstonePrefix {
    type Error = Error;

    fn try_from(StoredTombstones { base, count, blocks }: StoredTombstones) -> Result<Self> {
        let block = |StoredBlock { mask, tombstones }| match mask {
            Some(words) if words.len() != BLOCK_WORDS => {
                Err(Error::corrupt("a mask of tombstones does not cover one block"))
            }
            mask => Ok(BlockTombstones { tombstones, ..BlockTombstones::of_mask(mask) }),
        };
        let blocks = blocks?.into_iter().map(|stored| stored.map(block).transpose()).collect::<Result<_>>()?;
        TombstoneHistory { base, count, blocks }.checked().map(Self::of_history)
    }
}
