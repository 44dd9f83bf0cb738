//! The file that holds a format's layout in each version.
//!
//! Recording starts from the file as it was last committed, and not as it lies on disk. So deleting the record of a
//! released version achieves nothing.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::layout::Layout;

const HEADING: &str = "== version ";
const UNCHANGED: &str = "unchanged\n";

/// A data version, followed for sent formats by a protocol version.
pub type Version = Vec<u16>;

/// The layouts in rising order of version.
#[derive(Clone, Default)]
pub struct History(pub Vec<(Version, Layout)>);

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl History {
    /// The path starts at the root of the repository.
    pub fn on_disk(path: &str) -> Self {
        Self::parse(&std::fs::read_to_string(repository().join(path)).unwrap_or_default())
    }

    pub fn committed(path: &str) -> Option<Self> {
        let shown = Command::new("git").arg("show").arg(format!("HEAD:./{path}")).current_dir(repository()).output();
        let shown = shown.ok().filter(|shown| shown.status.success())?;
        Some(Self::parse(&String::from_utf8_lossy(&shown.stdout)))
    }

    pub fn save(&self, path: &str) {
        let mut text = String::from("Written by `make formats`. Do not edit it: see docs/formats.md.\n");
        let mut previous = None;
        for (version, layout) in &self.0 {
            let version = Vec::from_iter(version.iter().map(u16::to_string)).join(".");
            let body = if previous == Some(layout) { UNCHANGED.to_owned() } else { layout.to_string() };
            text += &format!("{HEADING}{version}\n{body}");
            previous = Some(layout);
        }
        let path = repository().join(path);
        std::fs::create_dir_all(path.parent().expect("it is in a folder")).expect("the folder can be made");
        std::fs::write(path, text).expect("the record can be written");
    }

    fn parse(text: &str) -> Self {
        let mut layouts: Vec<(Version, Layout)> = Vec::new();
        for section in text.split(HEADING).skip(1) {
            let (version, body) = section.split_once('\n').expect("a heading ends its line");
            let version = version.split('.').map(|number| number.parse().expect("a version is numbers")).collect();
            let layout = match layouts.last() {
                Some((_, previous)) if body == UNCHANGED => previous.clone(),
                _ => Layout::parse(body),
            };
            layouts.push((version, layout));
        }
        Self(layouts)
    }
}
