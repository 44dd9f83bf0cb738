//! The cache never gives a wrong value, stays within its bounds, and fetches once for everyone.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_store::{Cache, CacheKey, CacheSettings, Cached, StoredValue};
use tokio::time::sleep;

const VALUE_BYTES: usize = 20_000;
const LASTING: std::ops::Range<u32> = 1000..1200;

#[derive(Clone, PartialEq)]
struct Value(Arc<[u8]>);

impl Cached for Value {
    fn weight_bytes(&self) -> usize {
        self.0.len()
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(Self(bytes.into()))
    }
}

fn value(key: u32) -> Value {
    Value(key.to_le_bytes().repeat(VALUE_BYTES / 4).into())
}

/// Reads through a cache, checks what it gets, and notes what had to be fetched.
struct Reader {
    cache: Cache<u32, Value>,
    fetches: Arc<Mutex<Vec<Vec<u32>>>>,
}

impl Reader {
    fn of(cache: Cache<u32, Value>) -> Self {
        Self { cache, fetches: Arc::default() }
    }

    fn open(folder: &Path, memory_bytes: u64, disk_bytes: u64) -> Self {
        Self::of(Cache::open(folder, CacheSettings { memory_bytes, disk_bytes, ..CacheSettings::default() }, |key| {
            LASTING.contains(key)
        }))
    }

    async fn read(&self, keys: &[u32]) {
        let fetches = self.fetches.clone();
        let fetch = |keys: Vec<u32>| async move {
            fetches.lock().push(keys.clone());
            sleep(Duration::from_millis(1)).await;
            Ok(keys.into_iter().map(value).collect())
        };
        let found = self.cache.get_or_fetch_many(keys, fetch).await.unwrap();
        assert!(found == Vec::from_iter(keys.iter().copied().map(value)));
    }

    /// How many of these had to be fetched.
    async fn misses(&self, keys: std::ops::Range<u32>) -> usize {
        self.fetches.lock().clear();
        for key in keys {
            self.read(&[key]).await;
        }
        self.fetches.lock().len()
    }

    /// The disk drops writes that it has no time for, so on a busy machine it may take a few passes.
    async fn fill(&self, keys: std::ops::Range<u32>) {
        for _ in 0..100 {
            if self.misses(keys.clone()).await == 0 {
                return;
            }
        }
        panic!("what was evicted never reached the disk");
    }
}

fn files(folder: &Path) -> impl Iterator<Item = std::path::PathBuf> {
    folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path())
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_share_a_fetch_even_with_no_room() {
    for memory_bytes in [0, 1 << 20] {
        let reader = Reader::of(Cache::in_memory(memory_bytes));
        join_all([&[1, 2, 3][..], &[3, 4, 1], &[2], &[]].map(|keys| reader.read(keys))).await;
        assert_eq!(*reader.fetches.lock(), [vec![1, 2, 3], vec![4]]);
        assert_eq!(reader.cache.get(&4).is_some(), memory_bytes > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_stalls_gives_up_or_fails_holds_up_nobody() {
    let reader = Reader::of(Cache::in_memory(1 << 20));
    let mut stalled = Box::pin(reader.read(&[1]));
    assert!((&mut stalled).now_or_never().is_none());
    reader.read(&[1]).await;

    assert!(reader.read(&[2]).now_or_never().is_none());
    reader.read(&[2]).await;

    assert!(reader.cache.get_or_fetch(3, || async { Err(Error::retry("away")) }).await.is_err());
    reader.read(&[3]).await;
    assert_eq!(*reader.fetches.lock(), [[1], [2], [2], [3]]);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_load_does_not_withdraw_the_claim_of_its_successor() {
    let reader = Reader::of(Cache::in_memory(1 << 20));
    assert!(reader.read(&[1]).now_or_never().is_none());
    let late = async {
        sleep(Duration::from_millis(1)).await;
        reader.read(&[1]).await;
    };
    futures::join!(reader.read(&[1]), late);
    assert_eq!(*reader.fetches.lock(), [[1], [1]]);
}

#[test]
fn no_caller_hangs_under_any_interleaving() {
    let schedules = silt_host::simulated::explore(1, |schedule| {
        let cache = Cache::in_memory(1 << 20);
        let read = |keys: &'static [u32]| {
            let (cache, fetch) = (cache.clone(), schedule.fetch());
            let values = |keys: &[u32]| Vec::from_iter(keys.iter().copied().map(value));
            let fetch = move |absent: Vec<u32>| fetch.map(move |()| Ok(values(&absent)));
            async move { assert!(cache.get_or_fetch_many(keys, fetch).await.unwrap() == values(keys)) }.boxed()
        };
        vec![read(&[1]), read(&[1, 2])]
    });
    println!("{} schedules", schedules.unwrap());
}

#[tokio::test]
async fn any_size_works_and_is_kept_to() {
    for (memory_bytes, disk_bytes) in [(0, 0), (1000, 1000), (0, 1 << 20), (1 << 20, 0), (1 << 20, 2_000_000)] {
        let folder = tempfile::tempdir().unwrap();
        let reader = Reader::open(folder.path(), memory_bytes, disk_bytes);
        reader.misses(0..300).await;
        assert!(reader.misses(0..300).await > 100);
        assert!(reader.cache.memory_bytes() <= memory_bytes);
        assert!(files(folder.path()).map(|file| file.metadata().unwrap().len()).sum::<u64>() <= disk_bytes);
    }
}

#[tokio::test]
async fn the_disk_holds_what_memory_cannot_and_damage_is_only_a_miss() {
    let folder = tempfile::tempdir().unwrap();
    let reader = Reader::open(folder.path(), 200_000, 16 << 20);
    // The first stride hits values; the second, headers too.
    for stride in [9973, 7] {
        reader.fill(0..100).await;
        for file in files(folder.path()) {
            let mut bytes = std::fs::read(&file).unwrap();
            bytes.iter_mut().step_by(stride).for_each(|byte| *byte ^= 0x5a);
            std::fs::write(file, bytes).unwrap();
        }
        assert!(reader.misses(0..100).await > 0);
    }
}

#[tokio::test]
async fn a_few_bytes_are_read_in_place_and_damage_makes_the_whole_value_a_miss() {
    let folder = tempfile::tempdir().unwrap();
    save_lasting(folder.path()).await;
    let cache = Reader::open(folder.path(), 64 << 20, 16 << 20).cache;
    let last_word = |value: &mut StoredValue<'_>| {
        let mut word = Vec::new();
        value.copy_to(VALUE_BYTES - 4..VALUE_BYTES, &mut word)?;
        Some(u32::from_le_bytes(word.try_into().unwrap()))
    };
    let keys = Vec::from_iter(LASTING);
    assert_eq!(cache.read_in_place(&keys, last_word).await, Some(keys.clone()));
    assert_eq!(cache.read_in_place(&[LASTING.start, LASTING.end], last_word).await, None);
    assert_eq!(cache.memory_bytes(), 0);

    let file = folder.path().join("0.records");
    let mut bytes = std::fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(file, bytes).unwrap();
    assert_eq!(cache.read_in_place(&keys, last_word).await, None);
    assert_eq!(keys.iter().filter(|key| !cache.contains(key)).count(), 1);
}

#[tokio::test]
async fn a_key_that_does_not_last_finds_nothing_that_was_in_the_folder() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cache");
    std::fs::write(&path, "not even a folder").unwrap();
    Reader::open(&path, 0, 16 << 20).fill(0..20).await;
    assert_eq!(Reader::open(&path, 0, 16 << 20).misses(0..20).await, 20);
}

#[tokio::test]
async fn a_full_cache_makes_room_for_what_is_wanted_and_frees_what_is_removed_or_lent() {
    let cache = Cache::<u32, Value>::in_memory(100 * VALUE_BYTES as u64);
    (0..200).for_each(|key| cache.insert(key, value(key)));
    (200..240).for_each(|key| cache.insert_wanted(key, value(key)));
    assert!((200..240).all(|key| cache.is_in_memory(&key)));
    cache.remove_group(200.group());
    assert!(!cache.is_in_memory(&200) && cache.is_in_memory(&201));
    cache.lend_memory(30 * VALUE_BYTES as u64);
    assert!(cache.memory_bytes() <= 70 * VALUE_BYTES as u64);
    cache.lend_memory(0);
    assert_eq!(cache.present_capacity_bytes(), 100 * VALUE_BYTES as u64);
}

#[tokio::test(start_paused = true)]
async fn the_disk_takes_neither_replaced_forms_nor_endless_evictions_nor_every_offer() {
    let folder = tempfile::tempdir().unwrap();
    let open = |name, memory_bytes| {
        let settings = CacheSettings { memory_bytes, disk_bytes: 1 << 20, young_bytes_per_second: 0, ..<_>::default() };
        Cache::<u32, Value>::open(&folder.path().join(name), settings, |_| false)
    };
    let cache = open("roomy", 1 << 20);
    (0..2).for_each(|_| cache.insert(1, value(1)));
    cache.remove(&1);
    assert!(!cache.contains(&1));

    let is_offer_taken = || {
        cache.offer(2, || Some(value(2)));
        cache.remove(&2);
        cache.contains(&2)
    };
    cache.insert(2, value(2));
    assert!(!is_offer_taken());
    cache.insert(2, value(2));
    cache.offer(2, || Some(value(2)));
    tokio::time::advance(Duration::from_secs(60)).await;
    assert!(is_offer_taken());

    // The disk holds about fifty, and nothing is read back.
    let cache = open("cramped", 0);
    (0..200).for_each(|key| cache.insert(key, value(key)));
    assert!(!(60..200).any(|key| cache.contains(&key)));
    tokio::time::advance(Duration::from_secs(1)).await;
    cache.insert(200, value(200));
    assert!(cache.contains(&200));
}

/// Leaves the folder as a killed process would that had every lasting value in memory, and evicted none.
async fn save_lasting(folder: &Path) {
    let reader = Reader::open(folder, 64 << 20, 16 << 20);
    reader.misses(LASTING).await;
    for _ in 0..600 {
        let next = Reader::open(folder, 0, 16 << 20);
        if LASTING.into_iter().all(|key| next.cache.contains(&key)) {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("what is in memory never reached the disk");
}

#[tokio::test]
async fn what_was_in_memory_outlives_the_process_and_a_smaller_disk_is_kept_to() {
    let folder = tempfile::tempdir().unwrap();
    save_lasting(folder.path()).await;
    assert_eq!(Reader::open(folder.path(), 64 << 20, 32 << 20).misses(LASTING).await, 0);
    assert!(Reader::open(folder.path(), 64 << 20, 1 << 20).misses(LASTING).await > 0);
    assert!(files(folder.path()).map(|file| file.metadata().unwrap().len()).sum::<u64>() <= 1 << 20);
}

#[tokio::test]
async fn files_that_were_damaged_or_mixed_up_between_processes_give_only_misses() {
    let saved = tempfile::tempdir().unwrap();
    save_lasting(saved.path()).await;
    type Spoiler = fn(&mut Vec<u8>, Vec<u8>);
    let spoilers: [Spoiler; 4] = [
        |bytes, _| bytes.iter_mut().skip(20).step_by(101).for_each(|byte| *byte ^= 1),
        |bytes, _| bytes.truncate(bytes.len() / 2 + 3),
        |bytes, _| bytes.fill(0xff),
        |bytes, of_another_segment| *bytes = of_another_segment,
    ];
    for (spoil, extension) in spoilers.into_iter().flat_map(|spoil| [(spoil, "records"), (spoil, "list")]) {
        let folder = tempfile::tempdir().unwrap();
        for file in files(saved.path()) {
            std::fs::copy(&file, folder.path().join(file.file_name().unwrap())).unwrap();
        }
        let [first, second] = [0, 1].map(|segment| folder.path().join(format!("{segment}.{extension}")));
        let mut bytes = std::fs::read(&first).unwrap();
        spoil(&mut bytes, std::fs::read(second).unwrap());
        std::fs::write(first, bytes).unwrap();
        let misses = Reader::open(folder.path(), 64 << 20, 16 << 20).misses(LASTING).await;
        assert!(0 < misses && misses < LASTING.len(), "{misses} misses with damaged {extension}");
    }
}
