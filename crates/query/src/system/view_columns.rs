//! A cache of the columns of views.
//!
//! A view's columns are found by planning it, and tools list the columns of every relation again and again. An entry holds
//! the definitions that its view was planned from, and is used only while the catalog has those very ones.

use std::any::Any;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::RelationName;
use silt_core::catalog::{Catalog, Relation};

use crate::request::ResultColumn;

/// A view, or the schema of a table. Neither is ever changed in place, so its address identifies it.
type Definition = Arc<dyn Any + Send + Sync>;
type SharedColumns = Arc<[ResultColumn]>;

#[derive(Default)]
pub(crate) struct ViewColumns(Mutex<HashMap<RelationName, (Vec<Definition>, SharedColumns)>>);

impl ViewColumns {
    pub(super) async fn get_or(
        &self,
        catalog: &Catalog,
        view: &RelationName,
        describe: impl Future<Output = Option<SharedColumns>>,
    ) -> Option<SharedColumns> {
        let definitions = definitions(catalog, view);
        if let Some((known, columns)) = self.0.lock().get(view)
            && known.len() == definitions.len()
            && known.iter().zip(&definitions).all(|(known, present)| Arc::ptr_eq(known, present))
        {
            return Some(Arc::clone(columns));
        }
        let columns = describe.await?;
        let mut entries = self.0.lock();
        // Dropped views are forgotten once they are most of the cache.
        if entries.len() > 2 * catalog.names.len() {
            entries.retain(|name, _| catalog.names.contains_key(name));
        }
        entries.insert(view.clone(), (definitions, Arc::clone(&columns)));
        Some(columns)
    }
}

/// The definitions of a view and of everything behind it.
fn definitions(catalog: &Catalog, view: &RelationName) -> Vec<Definition> {
    let (mut found, mut seen, mut pending) = (Vec::<Definition>::new(), BTreeSet::new(), vec![view]);
    while let Some(name) = pending.pop() {
        match catalog.names.get(name).filter(|_| seen.insert(name)) {
            Some(Relation::View(view)) => {
                pending.extend(&view.depends_on);
                found.push(Arc::clone(view) as Definition);
            }
            Some(Relation::Table(id)) => found.extend(catalog.tables.get(id).map(|it| Arc::clone(&it.schema) as _)),
            None => {}
        }
    }
    found
}
