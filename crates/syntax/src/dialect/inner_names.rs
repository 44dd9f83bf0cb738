//! The names of the columns that a subquery has at any depth. Any other name in it belongs to an outer query.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{GroupByExpr, Query, Select, SelectItem, TableFactor, Visitor};
use silt_sql::walk::walk;

use crate::tree::columns::VisibleColumns;
use crate::tree::syntax::name_of;

/// `None` if the columns of one of its tables cannot be listed.
pub(super) fn of(query: &Query, lister: &mut VisibleColumns<'_>) -> Option<HashSet<String>> {
    let mut collector = NameCollector { lister, names: Some(HashSet::new()), aliases: Vec::new(), has_keys: false };
    let _ = walk(query, &mut collector);
    let aliases = collector.aliases.into_iter().filter(|_| collector.has_keys);
    Some(collector.names?.into_iter().chain(aliases).collect())
}

/// It never stops early, because each query that the lister enters must be left.
struct NameCollector<'a, 'r> {
    lister: &'a mut VisibleColumns<'r>,
    names: Option<HashSet<String>>,
    aliases: Vec<String>,
    /// Whether some clause may name a result column by its alias.
    has_keys: bool,
}

impl Visitor for NameCollector<'_, '_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.has_keys |= query.order_by.is_some();
        if self.lister.enter(query).is_err() {
            self.names = None;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.lister.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_plain = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        self.has_keys |= !is_plain || select.having.is_some() || select.distinct.is_some();
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                self.aliases.push(name_of(alias));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        match (self.lister.of_factor(&mut factor.clone()), &mut self.names) {
            (Ok(columns), Some(names)) if !columns.is_empty() => names.extend(columns.into_iter().map(|it| it.name)),
            _ => self.names = None,
        }
        ControlFlow::Continue(())
    }
}
