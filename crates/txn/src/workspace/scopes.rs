//! What a query inside a transaction reads: a snapshot's tables, with the transaction's own changes on top.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::sql::sqlparser::ast;
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::{RelationName, Result};
use silt_query::{QueryScope, RowStream};
use silt_scan::reader::ReadSnapshot;
use silt_sql::walk::Tree;

use super::{Workspace, overtaking};
use crate::overlay;
use crate::table_write::KeySelection;
use crate::values::literal::Bindings;
use crate::written_names::NameUse;

impl Workspace {
    /// The tables that the present statement names, itself or through views.
    pub fn tables_behind<'a>(&self, statement: &impl Tree, catalog: &'a Catalog) -> Vec<&'a Arc<Table>> {
        let table = |(_, relation): (_, &Relation)| match relation {
            Relation::Table(id) => Some(&catalog.tables[id]),
            Relation::View(_) => None,
        };
        self.relations_behind(statement, catalog).into_iter().filter_map(table).collect()
    }

    /// The same with the views, each under its name.
    pub fn relations_behind<'a>(
        &self,
        statement: &impl Tree,
        catalog: &'a Catalog,
    ) -> Vec<(RelationName, &'a Relation)> {
        overlay::relations_behind(statement, catalog, |name| self.search_path.find(catalog, self.role, name).ok()?)
    }

    /// What a query must read to see the steps so far.
    pub async fn scope_of(&mut self, query: &(impl Tree + Sync)) -> Result<QueryScope> {
        self.scope_for(query, &KeySelection::All).await
    }

    /// The same for a query that wants only the rows of these keys. It may see others without the transaction's changes.
    pub async fn scope_for(&mut self, query: &(impl Tree + Sync), keys: &KeySelection) -> Result<QueryScope> {
        let scope = self.scope_without_noting(query, keys).await?;
        if !matches!(keys, KeySelection::Only(none) if none.is_empty()) {
            for table in self.tables_behind(query, &scope.catalog) {
                self.note_read(table, &scope.snapshot)?;
                self.check_writes_stand(table, keys).await?;
            }
        }
        Ok(scope)
    }

    /// Fails with `40001` if the transaction has changed some of these rows, and another has written them since. The present
    /// snapshot has all of that other transaction, and the steps would hide a part of it.
    pub async fn check_writes_stand(&mut self, table: &Table, keys: &KeySelection) -> Result<()> {
        if self.has_verified_writes(table) {
            Box::pin(overtaking::check_standing(self, table, keys)).await
        } else {
            Ok(())
        }
    }

    /// Whether [`Self::check_writes_stand`] has anything to check.
    pub fn has_verified_writes(&self, table: &Table) -> bool {
        overtaking::verified_steps(self.writes(), table.id).next().is_some()
    }

    pub fn note_read(&mut self, table: &Arc<Table>, snapshot: &ReadSnapshot) -> Result<()> {
        self.check_repeatable(table, true)?;
        self.writes.names.note(table, NameUse::Read);
        if let Some(committed) = snapshot.catalog().tables.get(&table.id)
            && !self.tables_read.contains_key(&table.id)
            && self.overlay().keeps_stored(table.id)
        {
            self.tables_read.insert(table.id, (committed.clone(), snapshot.lsn()));
        }
        Ok(())
    }

    /// The same for a query from whose rows nothing is computed, and which so does not count among [`Self::tables_read`].
    pub async fn scope_without_noting(
        &mut self,
        query: &(impl Tree + Sync),
        keys: &KeySelection,
    ) -> Result<QueryScope> {
        let catalog = self.fresh_catalog().await?;
        let snapshot = self.snapshot().await?;
        self.overlay_memory = None;
        let memory = self.resources.budgets.working_memory();
        let mut substitutes = Vec::new();
        for table in self.tables_behind(query, &catalog) {
            substitutes.extend(self.overlay().substitute(table, &snapshot, keys, &memory).await?);
        }
        self.overlay_memory = Some(memory);
        Ok(QueryScope { catalog, substitutes, is_fresh: true, ..QueryScope::at(snapshot) })
    }

    /// A table with its hidden key, as the steps so far leave it. It is for the query whose scope was made last.
    pub async fn table_with_key(&mut self, table: &Arc<Table>) -> Result<Arc<dyn TableProvider>> {
        let snapshot = self.snapshot().await?;
        self.note_read(table, &snapshot)?;
        self.table_without_noting(table).await
    }

    /// The same for rows that nobody else may write.
    pub async fn table_without_noting(&mut self, table: &Arc<Table>) -> Result<Arc<dyn TableProvider>> {
        let snapshot = self.snapshot().await?;
        let memory = self.overlay_memory.as_ref().expect("a query's scope is made first");
        self.overlay().with_key(table, &snapshot, memory).await
    }

    /// A scope in which a query has the columns that the steps so far give it. It lacks the transaction's own rows.
    pub async fn scope_to_describe(&mut self, query: &(impl Tree + Sync), bindings: &Bindings) -> Result<QueryScope> {
        let statements_path = std::mem::replace(&mut self.search_path, bindings.settings.search_path.clone());
        let scope = self.scope_for(query, &KeySelection::Only([].into())).await;
        self.search_path = statements_path;
        scope
    }

    /// Runs a query that sees the steps so far.
    pub async fn query(&mut self, query: ast::Query, bindings: &Bindings) -> Result<RowStream> {
        let scope = self.scope_of(&query).await?;
        self.resources.engine.run(bindings.query(query, &scope)).await
    }
}
