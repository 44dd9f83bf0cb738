//! Writes `docs/settings.md` from the declarations of the settings, and fails when that page is stale.

use super::Settings;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/settings.md");
/// The page is written by hand up to this line.
const MARK: &str = "<!-- `make settings` writes the rest of this page from the code. Do not edit it. -->\n";

fn tables() -> String {
    let mut settings = Settings::default();
    let mut text = String::new();
    let mut last_group = String::new();
    for setting in settings.all() {
        let (group, _) = setting.name.split_once('.').unwrap();
        if group != last_group {
            text += &format!("\n## {group}\n\n| setting | default | meaning |\n|---|---|---|\n");
            last_group = group.to_owned();
        }
        text += &format!("| `{}` | {} | {} |\n", setting.name, setting.value(), setting.description);
    }
    text
}

#[test]
fn the_page_is_current() {
    let page = std::fs::read_to_string(PAGE).unwrap();
    let (introduction, _) = page.split_once(MARK).unwrap();
    let current = format!("{introduction}{MARK}{}", tables());
    if std::env::var_os("SILT_RECORD_SETTINGS").is_some() {
        std::fs::write(PAGE, current).unwrap();
    } else {
        assert!(page == current, "docs/settings.md is stale: run `make settings`");
    }
}

#[test]
fn names_spell_bounds_and_units_one_way() {
    for setting in Settings::default().all() {
        let unwanted = ["ms", "seconds", "mib", "most", "least", "longest", "slowest", "limit", "share"];
        assert!(!setting.name.split(['.', '_']).any(|word| unwanted.contains(&word)), "{}", setting.name);
    }
}
