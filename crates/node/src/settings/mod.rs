//! Every crate's settings in one tree, and the flags that change them. A setting's name is its path in the tree, such as
//! `fold.checkpoint_interval`. A node reads its settings once, when it starts.

#[cfg(test)]
mod reference;
pub mod renamed;
pub mod report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use silt_activity::QueryHistorySettings;
use silt_core::settings::{Configurable, ReportedSetting, Setting};
use silt_delta::{DeltaClientSettings, DeltaSettings};
use silt_fold::{FoldSettings, HistorySettings, LoadSettings, RosterSettings};
use silt_log::LogSettings;
use silt_postgres::PostgresSettings;
use silt_query::EngineSettings;
use silt_store::{CacheSettings, StoreSettings};
use silt_txn::TxnSettings;

silt_core::settings! {
    pub struct Settings {
        /// The PostgreSQL protocol.
        pub postgres: PostgresSettings = PostgresSettings::default(),
        /// Transactions.
        pub txn: TxnSettings = TxnSettings::default(),
        /// Query execution.
        pub engine: EngineSettings = EngineSettings::default(),
        /// A query node's cache.
        pub cache: CacheSettings = CacheSettings::default(),
        /// The log and its clients.
        pub log: LogSettings = LogSettings::default(),
        /// Delta nodes.
        pub delta: DeltaSettings = DeltaSettings::default(),
        /// Requests to delta nodes.
        pub delta_client: DeltaClientSettings = DeltaClientSettings::default(),
        /// Folds, compactions and the rest of the scheduler's work.
        pub fold: FoldSettings = FoldSettings::default(),
        /// What is kept of the past.
        pub history: HistorySettings = HistorySettings::default(),
        /// The history of queries.
        pub query_history: QueryHistorySettings = QueryHistorySettings::default(),
        /// `COPY` from and to object storage.
        pub load: LoadSettings = LoadSettings::default(),
        /// The replica groups of the query nodes, and how nodes join and leave them.
        pub rosters: RosterSettings = RosterSettings::default(),
        /// Requests to the object store.
        pub store: StoreSettings = StoreSettings::default(),
        /// The autoscaler of `silt up`.
        pub autoscale: AutoscaleSettings = AutoscaleSettings::default(),
    }
}

silt_core::settings! {
    pub struct AutoscaleSettings {
        /// Query nodes are added when more queries than this, on average, wait for a core on each node.
        pub scale_up_queue: f64 = 1.0,
        /// How long the queue must stay above `scale_up_queue` before nodes are added.
        pub scale_up_after: Duration = Duration::from_secs(4),
        /// Query nodes are removed when fewer queries than this, on average, wait for a core on each node.
        pub scale_down_queue: f64 = 0.25,
        /// How long the queue must stay below `scale_down_queue` before nodes are removed. While it stays there, each
        /// further step takes a third as long.
        pub scale_down_after: Duration = Duration::from_secs(30),
    }
}

impl Settings {
    /// Applies overrides of the form `name=value`, in order.
    pub fn with(mut self, overrides: &[String]) -> Result<Self> {
        for text in overrides {
            self.set(text).with_context(|| format!("cannot set {text}"))?;
        }
        self.store.check()?;
        Ok(self)
    }

    /// Every setting, with its value here and its default.
    pub fn report(&self) -> Vec<ReportedSetting> {
        let mut values = self.clone();
        let mut defaults = Self::default();
        let pairs = values.all().into_iter().zip(defaults.all());
        pairs
            .map(|(it, default)| ReportedSetting { value: it.value(), default: default.value(), name: it.name })
            .collect()
    }

    fn set(&mut self, text: &str) -> Result<()> {
        let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
        let name = name.trim();
        if renamed::is_old(name) {
            bail!("{name} has been renamed; write {}", renamed::translate(text));
        }
        let setting = self.all().into_iter().find(|setting| setting.name == name);
        let mut setting = setting.with_context(|| format!("there is no setting {name}; `silt settings` lists them"))?;
        setting.set(value).map_err(|reason| anyhow!(reason))
    }

    pub fn all(&mut self) -> Vec<Setting<'_>> {
        let mut all = Vec::new();
        self.list("", "", &mut all);
        all
    }
}

/// The flags with which `silt up` and `silt node` take settings.
#[derive(clap::Args)]
pub struct Overrides {
    /// Change a setting, as in fold.checkpoint_interval=10s; may be repeated. `silt settings` lists them
    #[arg(long, env = "SILT_SET", value_name = "NAME=VALUE,…", value_delimiter = ',')]
    set: Vec<String>,
    /// A file of settings, with one NAME = VALUE on each line; --set takes precedence
    #[arg(long, env = "SILT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Overrides {
    /// The file's overrides and then those of `--set`, or `None` if neither flag was given.
    pub fn read(&self) -> Result<Option<Vec<String>>> {
        let file = match &self.config {
            Some(path) => std::fs::read_to_string(path).with_context(|| path.display().to_string())?,
            None if self.set.is_empty() => return Ok(None),
            None => String::new(),
        };
        let lines = file.lines().map(|line| line.split_once('#').map_or(line, |(setting, _comment)| setting));
        let overrides = lines.map(renamed::translate).chain(self.set.iter().cloned());
        Ok(Some(overrides.map(|text| text.trim().to_owned()).filter(|text| !text.is_empty()).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(text: &str) -> Result<Settings> {
        Settings::default().with(&["store.max_requests=1".into(), text.into()])
    }

    #[test]
    fn an_override_lands_or_is_refused() {
        assert_eq!(set("store.max_requests=7").unwrap().store.max_requests, 7);
        assert_eq!(set("delta.pack_bytes=128MiB").unwrap().delta.pack_bytes, 128 << 20);
        assert_eq!(set("log.commit_delay=500ms").unwrap().log.commit_delay, Duration::from_millis(500));
        let bad_names = ["store.max_requests", "store.max_request=7", "shop.max_requests=7", "store=7"];
        let bad_values = ["store.max_requests=many", "store.max_requests=7MiB", "log.commit_delay=500"];
        assert!(set("store.upload_part_bytes=5MiB").is_ok() && set("store.upload_part_bytes=1MiB").is_err());
        for bad in bad_names.into_iter().chain(bad_values) {
            assert!(set(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn every_reported_value_can_be_set() {
        for ReportedSetting { name, value, .. } in Settings::default().report() {
            let report = Settings::default().with(&[format!("{name}={value}")]).unwrap().report();
            assert!(report.iter().all(|it| it.value == it.default), "{name}");
        }
    }

    #[test]
    fn old_names_are_read_from_files_and_refused_in_flags() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let every_name = String::from_iter(renamed::RENAMED.iter().map(|(old, _)| format!("{old}=1\n")));
        std::fs::write(&file, every_name + " fold.cut_interval_ms = 1500 # A comment.").unwrap();
        let overrides = Overrides { set: Vec::new(), config: Some(file.path().into()) };
        let settings = Settings::default().with(&overrides.read().unwrap().unwrap()).unwrap();
        assert_eq!(settings.fold.checkpoint_interval, Duration::from_millis(1500));

        let refusal = format!("{:#}", set("fold.cut_interval_ms=1500").unwrap_err());
        assert!(refusal.ends_with("write fold.checkpoint_interval=1500ms"), "{refusal}");
    }

    #[test]
    fn the_flag_takes_precedence_over_the_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "# A comment.\n\nfold.fan_in = 3 # Another.\nfold.max_tablets = 4\n").unwrap();
        let overrides = Overrides { set: vec!["fold.max_tablets=5".into()], config: Some(file.path().into()) };
        let settings = Settings::default().with(&overrides.read().unwrap().unwrap()).unwrap();
        assert_eq!((settings.fold.fan_in, settings.fold.max_tablets), (3, 5));
    }
}
