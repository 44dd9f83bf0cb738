//! The governor over the real allocator. It is a program of its own, because a process has one of each.

#![cfg(target_os = "linux")]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::settings::{GIB, MIB};
use silt_host::memory::{ElasticCache, Governor, Metered, QueryNodeMemory};

#[global_allocator]
static ALLOCATOR: Metered<mimalloc::MiMalloc> = Metered(mimalloc::MiMalloc);

const CACHE_BYTES: u64 = 432 * MIB;

#[derive(Clone)]
struct Cache(Arc<Mutex<(VecDeque<Vec<u8>>, u64)>>);

impl ElasticCache for Cache {
    fn used_bytes(&self) -> u64 {
        self.0.lock().0.iter().map(|value| value.len() as u64).sum()
    }

    fn capacity_bytes(&self) -> u64 {
        self.0.lock().1
    }

    fn set_capacity(&self, bytes: u64) {
        while self.used_bytes() > bytes {
            self.0.lock().0.pop_front();
        }
        self.0.lock().1 = bytes;
    }
}

fn purge() {
    // SAFETY: any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Returns once the governor has looked at the usage since this was called, however busy the machine is.
async fn let_the_governor_look(looks: &Looks) {
    let before = *looks.lock();
    while *looks.lock() < before + 2 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

type Looks = Mutex<u64>;

/// The same cache, as the governor has it.
struct Watched(Cache, Arc<Looks>);

impl ElasticCache for Watched {
    fn used_bytes(&self) -> u64 {
        *self.1.lock() += 1;
        self.0.used_bytes()
    }

    fn capacity_bytes(&self) -> u64 {
        *self.1.lock() += 1;
        self.0.capacity_bytes()
    }

    fn set_capacity(&self, bytes: u64) {
        self.0.set_capacity(bytes);
    }
}

fn peak_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

#[tokio::test]
async fn freed_buffers_evict_no_cache_and_live_ones_do() {
    let cache = Cache(Arc::new(Mutex::new((VecDeque::with_capacity(1 << 16), CACHE_BYTES))));
    let (looks, folder) = (Arc::<Looks>::default(), tempfile::tempdir().unwrap());
    let watched = Box::new(Watched(cache.clone(), looks.clone()));
    let node = QueryNodeMemory { cache: watched, overflow_folder: folder.path().into(), overflow_bytes: MIB };
    Governor::start(GIB, purge, Some(node)).unwrap();

    // Each size has pages of its own. One block in four of them stays in the cache, so none becomes empty.
    let mut cached_bytes = 0;
    for kib in [48, 64, 80, 96, 112, 128, 160, 192, 224, 256] {
        let mut buffers = Vec::new();
        for _ in 0..(30 << 10) / kib {
            let value = vec![1; kib << 10];
            cached_bytes += value.len() as u64;
            cache.0.lock().0.push_back(value);
            buffers.extend([(); 3].map(|()| vec![1_u8; kib << 10]));
        }
        let_the_governor_look(&looks).await;
    }
    assert_eq!((cache.used_bytes(), cache.capacity_bytes()), (cached_bytes, CACHE_BYTES));

    let mut live = Vec::new();
    while cache.used_bytes() > cached_bytes / 2 {
        assert!(live.len() < 1000, "the cache must give way before the limit");
        live.extend([(); 20].map(|()| vec![1_u8; MIB as usize]));
        let_the_governor_look(&looks).await;
    }
    assert!(peak_resident_bytes() < GIB);
}
