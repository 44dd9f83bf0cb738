//! Refuses `shop.t.k` if the `t` that is in sight is not that of `shop`.
//!
//! The later passes let a qualifier with a schema match any `t`, because the table of a view may have left its schema, and the
//! target of a write has none in its queries. So this looks at a statement as its client wrote it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, ObjectName, SelectItem, SelectItemQualifiedWildcardKind, Statement, TableFactor,
    TableObject, TableWithJoins, UpdateTableFromKind, Visitor,
};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, RelationName, Result};
use silt_sql::walk::{Tree, walk};

use crate::tree::columns::{factors_of, label};
use crate::tree::syntax::{flow, name_of, outcome};

/// `find` gives the user's table or view that a name means.
pub fn check_qualifiers(tree: &impl Tree, find: &dyn Fn(&WrittenName) -> Option<RelationName>) -> Result<()> {
    outcome(walk(tree, &mut QualifierChecker { find, scopes: Vec::new() }))
}

enum ItemInSight {
    Table(WrittenName),
    /// No qualifier with a schema can mean it.
    Alias(String),
}

struct QualifierChecker<'a> {
    find: &'a dyn Fn(&WrittenName) -> Option<RelationName>,
    /// The items of each enclosing statement, query and `SELECT`.
    scopes: Vec<Vec<ItemInSight>>,
}

fn written<'a>(parts: impl Iterator<Item = &'a ast::Ident>) -> Option<WrittenName> {
    WrittenName::from_parts(&Vec::from_iter(parts.map(name_of))).ok()
}

fn parts(name: &ObjectName) -> impl Iterator<Item = &ast::Ident> {
    name.0.iter().filter_map(|part| part.as_ident())
}

fn item_of(factor: &TableFactor) -> Option<ItemInSight> {
    match factor {
        TableFactor::Table { name, alias: None, args: None, .. } => written(parts(name)).map(ItemInSight::Table),
        _ => label(factor).map(ItemInSight::Alias),
    }
}

fn items_of<'a>(from: impl IntoIterator<Item = &'a TableWithJoins>) -> Vec<ItemInSight> {
    from.into_iter().flat_map(factors_of).filter_map(item_of).collect()
}

impl QualifierChecker<'_> {
    fn check(&self, qualifier: Option<WrittenName>) -> Result<()> {
        let Some(qualifier) = qualifier.filter(|it| it.schema.is_some()) else { return Ok(()) };
        let mut namesakes = self.scopes.iter().flatten().filter_map(|item| match item {
            ItemInSight::Table(table) if table.name == qualifier.name => {
                Some((self.find)(table) == (self.find)(&qualifier))
            }
            ItemInSight::Alias(alias) if *alias == qualifier.name => Some(false),
            _ => None,
        });
        // If nothing has that name, the planner says so.
        if namesakes.next().is_none_or(|is_meant| is_meant) || namesakes.any(|is_meant| is_meant) {
            return Ok(());
        }
        let message = format!("invalid reference to FROM-clause entry for table \"{qualifier}\"");
        Err(Error::invalid(SqlState::UNDEFINED_TABLE, message))
    }

    fn leave(&mut self) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }
}

impl Visitor for QualifierChecker<'_> {
    type Break = Error;

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<Error> {
        self.scopes.push(match statement {
            Statement::Insert(ast::Insert { table: TableObject::TableName(name), .. }) => {
                Vec::from_iter(written(parts(name)).map(ItemInSight::Table))
            }
            Statement::Update(ast::Update { table, from, .. }) => {
                let others =
                    from.iter().flat_map(|(UpdateTableFromKind::AfterSet(it) | UpdateTableFromKind::BeforeSet(it))| it);
                items_of(others.chain([table]))
            }
            Statement::Delete(ast::Delete { from: FromTable::WithFromKeyword(from), using, .. }) => {
                items_of(from.iter().chain(using.iter().flatten()))
            }
            Statement::Merge(ast::Merge {
                table, source: TableFactor::NestedJoin { table_with_joins, .. }, ..
            }) => item_of(table).into_iter().chain(items_of([&**table_with_joins])).collect(),
            Statement::Merge(ast::Merge { table, source, .. }) => {
                [table, source].into_iter().filter_map(item_of).collect()
            }
            _ => Vec::new(),
        });
        ControlFlow::Continue(())
    }

    /// Its `ORDER BY` lies outside its `SELECT`.
    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Error> {
        let sorted = query.body.as_select().filter(|_| query.order_by.is_some());
        self.scopes.push(items_of(sorted.iter().flat_map(|select| &select.from)));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Error> {
        self.leave()
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Error> {
        self.scopes.push(items_of(&select.from));
        flow(select.projection.iter().try_for_each(|item| match item {
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
                self.check(written(parts(table)))
            }
            _ => Ok(()),
        }))
    }

    fn post_visit_select(&mut self, _: &ast::Select) -> ControlFlow<Error> {
        self.leave()
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        match expr {
            Expr::CompoundIdentifier(path)
                if let [table @ .., _] = &path[..]
                    && table.len() > 1 =>
            {
                flow(self.check(written(table.iter())))
            }
            Expr::QualifiedWildcard(table, _) => flow(self.check(written(parts(table)))),
            _ => ControlFlow::Continue(()),
        }
    }
}
