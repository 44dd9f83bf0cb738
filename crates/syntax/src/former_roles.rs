//! The names of roles in an older snapshot.

use silt_core::access::{Access, denied};
use silt_core::{Error, Result};

/// A view may hide rows from those who have a right as well as from those who lack it, so neither answer is safe.
pub fn changed_since() -> Error {
    denied("permission denied: a view asks about a role or a right that has changed since the snapshot")
}

/// What the role that has this name now was called in an older snapshot, whose rows and catalogs know it only so.
pub fn former_role_name(name: &str, then: &Access, now: &Access) -> Result<String> {
    let Some((role, _)) = now.find(name) else { return Ok(name.to_owned()) };
    let former = then.name_of(role).unwrap_or(name);
    // The past lists a later reader too, under the name that it has today.
    let was_anothers = then.roles.iter().any(|(other, it)| *other != role && it.name == former);
    if was_anothers { Err(changed_since()) } else { Ok(former.to_owned()) }
}
