//! Making a view of today mean the same over tables as they were.
//!
//! To the view, going back is one more `ALTER TABLE`: later columns are dropped, and others get their old names or come back. So it
//! is [reshaped](super::reshaping) by the same rules, and refused where that `ALTER TABLE` would be.

use silt_core::RelationName;
use silt_core::catalog::{Catalog, Table, View};

use super::reshaping::{Effect, Reshaping, rewritten};

/// Each pair is a table that the view reads today, and what it is to read instead. The error names one that it does not fit.
pub fn refit_view(view: &View, pairs: &[(&Table, &Table)], now: &Catalog) -> Result<View, RelationName> {
    let mut refitted = view.clone();
    for &(today, then) in pairs {
        let (reshaping, misfit) = (Reshaping::of_past(today, then), || today.name.clone());
        match reshaping.effect_on(view, now).map_err(|_| misfit())? {
            Effect::None => {}
            Effect::Rebinds => {
                refitted = rewritten(&refitted, &reshaping, &today.name).ok().flatten().ok_or_else(misfit)?
            }
            Effect::Breaks => return Err(misfit()),
        }
    }
    Ok(View { id: view.id, ..refitted })
}
