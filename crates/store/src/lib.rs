//! Object storage, made dependable and quick, and the cache in front of it.
//!
//! Read [`Store`] first: it turns a call into requests of a fair size. `request` sees one request through retries
//! and hedges, `pace` decides how many are in flight and when one is slow, and `folder` is the store for one machine.
//! The [`Cache`] knows nothing of the store: it holds decoded values, from wherever they came.

mod cache;
mod folder;
mod pace;
mod request;
mod settings;
mod spill;
mod store;
mod upload;

pub use self::cache::{Cache, CacheKey, CacheSettings, Cached};
pub use self::settings::StoreSettings;
pub use self::store::{Listed, Store};
pub use self::upload::Race;
