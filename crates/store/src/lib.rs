//! Object storage, made dependable and quick, and the cache in front of it.
//!
//! Read [`Store`] first: it turns a call into requests of a fair size. `request` sees one request through retries
//! and hedges, `concurrency` limits how many are in flight, `window` limits their bytes, `pacing` spaces out those of
//! cache warming, and `hedging` decides when one is slow. `diagnosis` explains failures, and `folder` is the store for a
//! cluster on one machine. A [`WritePermit`] holds back writes to a store that may be the wrong one.
//! [`ExternalStore`] is for the objects that `COPY` reads and writes, in the places that `location` allows.
//! The [`Cache`] knows nothing of the store: it holds decoded values, from wherever they came.

mod cache;
mod concurrency;
mod diagnosis;
mod external;
mod folder;
mod hedging;
mod http;
mod location;
mod pacing;
mod permit;
mod request;
mod settings;
mod store;
mod upload;
mod window;

pub use self::cache::{Cache, CacheKey, CacheSettings, Cached, DiskQueue, ObjectCopies, StoredValue, WriteAllowance};
pub use self::diagnosis::StoreProblem;
pub use self::external::{ExternalObject, ExternalStore, ExternalStores};
pub use self::location::BucketLocation;
pub use self::permit::WritePermit;
pub use self::settings::StoreSettings;
pub use self::store::{Listed, LossCheck, Store};
pub use self::upload::PutOutcome;
