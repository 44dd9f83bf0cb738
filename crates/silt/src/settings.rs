//! Every crate's settings in one tree, so that `--set log.ledger.rules.chunk_rows=8` can reach any of them.
//!
//! That flag is for tests and experiments, and its names are not promised to last.

use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Settings {
    pub store: silt_store::Settings,
    pub cache: silt_store::CacheSettings,
    pub log: silt_log::Settings,
    pub delta: silt_delta::Settings,
    pub delta_client: silt_delta::ClientSettings,
    pub fold: silt_fold::Settings,
    pub engine: silt_query::EngineSettings,
    pub server: silt_postgres::Settings,
    pub autoscale: crate::local::autoscale::Settings,
}

impl Settings {
    /// Each override is `path.to.setting=value`. The value is JSON, or else a string.
    pub fn with(self, overrides: &[String]) -> Result<Self> {
        overrides
            .iter()
            .try_fold(self, |settings, text| settings.with_one(text).with_context(|| format!("--set {text}")))
    }

    fn with_one(self, text: &str) -> Result<Self> {
        let (path, value) = text.split_once('=').context("expected KEY=VALUE")?;
        let mut tree = serde_json::to_value(self)?;
        let mut place = &mut tree;
        for step in path.split('.') {
            let known = Vec::from_iter(place.as_object().into_iter().flat_map(|object| object.keys().cloned()));
            place = place.get_mut(step).ok_or_else(|| anyhow!("{step} is not one of: {}", known.join(", ")))?;
        }
        *place = serde_json::from_str(value).unwrap_or_else(|_| Value::from(value));
        Ok(serde_json::from_value(tree)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_lands_or_is_refused() {
        let set = |text: &str| Settings::default().with(&["store.max_requests=1".into(), text.into()]);
        assert_eq!(set("store.max_requests=7").unwrap().store.max_requests, 7);
        for bad in ["store.max_requests", "store.max_requests=many", "store.max_request=7", "shop.max_requests=7"] {
            assert!(set(bad).is_err(), "{bad}");
        }
    }
}
