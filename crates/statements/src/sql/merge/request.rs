//! What a `MERGE` asks for, and the one query that decides every source row.
//!
//! ```text
//! MERGE INTO t USING s ON …                        SELECT clause, t.id, t.v,
//! WHEN MATCHED AND s.gone THEN DELETE                     CASE WHEN clause = 1 THEN t.v + s.v END,
//! WHEN MATCHED THEN UPDATE SET v = t.v + s.v              CASE WHEN clause = 2 THEN s.id END, …
//! WHEN NOT MATCHED THEN INSERT VALUES (s.id, …)    FROM s LEFT JOIN t ON …
//! ```
//!
//! Here `clause` stands for a `CASE` that gives the number of the first clause whose condition holds. So the source is read
//! once, and an expression is computed only for the rows that its clause takes.
//!
//! Two copies of a subquery need not agree, as when a limit breaks ties. So if a condition has one, that `CASE` is written only
//! once, in a `LATERAL` subquery at the end of the `FROM`, and `clause` is its column.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CaseWhen, Expr, JoinConstraint, JoinOperator, MergeAction, MergeClauseKind, MergeInsertKind,
    TableFactor, TableWithJoins, VisitorMut,
};
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_query::Overriding;
use silt_sql::types::Parameter;
use silt_sql::walk::walk_mut;
use silt_txn::values::literal::{Bindings, parameters_in};
use silt_txn::values::syntax;

use crate::sql::parameters::{ParameterPlaces, both_text_and_char};
use crate::sql::shared_with::has_subquery;
use crate::sql::target;

/// The name of that subquery, and of its column.
const CHOICE: &str = "chosen clause";

pub(crate) struct MergeRequest<'a> {
    pub table: Arc<Table>,
    pub alias: String,
    pub clauses: Vec<WhenClause>,
    merge: &'a ast::Merge,
    with: Option<&'a ast::With>,
}

pub(crate) struct WhenClause {
    pub action: RowAction,
    /// The columns that it gives values to.
    pub assignments: Vec<(usize, Expr)>,
    /// It includes the test of whether the source row has a match.
    condition: Expr,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RowAction {
    Nothing,
    Update,
    Delete,
    Insert(Overriding),
}

impl<'a> MergeRequest<'a> {
    pub fn read(
        catalog: &Catalog,
        merge: &'a ast::Merge,
        with: Option<&'a ast::With>,
        bindings: &Bindings,
    ) -> Result<Self> {
        let TableFactor::Table { name, alias, args: None, sample: None, .. } = &merge.table else {
            return Err(syntax::syntax_error("the target must be one table"));
        };
        syntax::refuse(alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()), "this target")?;
        let table = bindings.table(catalog, name)?;
        let alias = alias.as_ref().map_or_else(|| table.name.name().to_owned(), |alias| syntax::name(&alias.name));
        let mut request = Self { table, alias, clauses: Vec::new(), merge, with };
        for (index, clause) in merge.clauses.iter().enumerate() {
            let takes_all =
                |earlier: &ast::MergeClause| earlier.clause_kind == clause.clause_kind && earlier.predicate.is_none();
            if merge.clauses[..index].iter().any(takes_all) {
                return Err(syntax::syntax_error(
                    "a WHEN clause cannot be reached, as an earlier one has no condition",
                ));
            }
            let clause = request.read_clause(clause)?;
            request.clauses.push(clause);
        }
        Ok(request)
    }

    fn read_clause(&self, clause: &ast::MergeClause) -> Result<WhenClause> {
        let (action, assignments) = match &clause.action {
            MergeAction::Update(update) if update.assignments.is_empty() => (RowAction::Nothing, Vec::new()),
            MergeAction::Update(update) => (RowAction::Update, syntax::assignments(&self.table, &update.assignments)?),
            MergeAction::Delete { .. } => (RowAction::Delete, Vec::new()),
            MergeAction::Insert(insert) => (RowAction::Insert(Overriding::of_merge(insert)), self.inserted(insert)?),
        };
        let mut assignments = Vec::from_iter(assignments.into_iter().map(|(index, expr)| (index, expr.clone())));
        let mut predicate = clause.predicate.clone();
        let mut values = assignments.iter().map(|(_, value)| value).chain(&predicate);
        values.try_for_each(|value| syntax::require_one_row(value, "MERGE"))?;
        // The query repeats the conditions, so each must give the same answer every time.
        syntax::refuse(
            predicate.as_ref().is_some_and(syntax::is_volatile),
            "a volatile function in the condition of a WHEN",
        )?;
        let key = Box::new(self.old_value(self.key_columns()[0]));
        let mut condition = Expr::IsNotNull(key.clone());
        if clause.clause_kind != MergeClauseKind::Matched {
            condition = Expr::IsNull(key);
            for expr in predicate.iter_mut().chain(assignments.iter_mut().map(|(_, expr)| expr)) {
                if let ControlFlow::Break(error) = walk_mut(expr, &mut SourceOnly { request: self, subquery_depth: 0 })
                {
                    return Err(error);
                }
            }
        }
        // With AND instead, the predicate might be computed, and fail, for a row of the other kind.
        let condition = match predicate {
            Some(predicate) => case([(condition, predicate)]),
            None => condition,
        };
        Ok(WhenClause { action, assignments, condition })
    }

    fn inserted<'b>(&self, insert: &'b ast::MergeInsertExpr) -> Result<Vec<(usize, &'b Expr)>> {
        let values = match &insert.kind {
            MergeInsertKind::Values(values) if values.rows.len() == 1 => &values.rows[0].content,
            _ => return Err(syntax::syntax_error("the INSERT of a MERGE takes one row of VALUES")),
        };
        let columns = match insert.columns.is_empty() {
            true => (0..self.table.schema.visible_columns().len().min(values.len())).collect(),
            false => syntax::columns(&self.table, insert.columns.iter().map(|name| syntax::parts(name).join(".")))?,
        };
        if columns.len() != values.len() {
            return Err(syntax::syntax_error("INSERT must have as many expressions as target columns"));
        }
        Ok(columns.into_iter().zip(values).collect())
    }

    /// What it needs on its target. The engine checks whatever else it reads.
    pub fn privileges(&self) -> Privileges {
        self.clauses.iter().fold(Privileges::SELECT, |needed, clause| match clause.action {
            RowAction::Nothing => needed,
            RowAction::Update => needed | Privileges::UPDATE,
            RowAction::Delete => needed | Privileges::DELETE,
            RowAction::Insert(_) => needed | Privileges::INSERT,
        })
    }

    /// The query has all the conditions before any value. So it could make a `CHAR` of a parameter that a value has first made a text.
    pub fn refuse_second_meaning(&self, bindings: &Bindings) -> Result<()> {
        let columns = &self.table.schema.columns;
        let has_spaces = |index: &usize| bindings.parameters.get(*index).is_some_and(Parameter::has_open_spaces);
        if !bindings.parameters.iter().any(Parameter::has_open_spaces)
            || !columns.iter().any(|it| matches!(it.ty, ColumnType::Char { .. }))
        {
            return Ok(());
        }
        let (mut compared, mut texts) = (parameters_in(self.on()), Vec::new());
        for clause in &self.clauses {
            compared.extend(parameters_in(&clause.condition));
            if let Some(&index) = texts.iter().find(|index| compared.contains(index)) {
                return Err(both_text_and_char(index));
            }
            let strings = clause
                .assignments
                .iter()
                .filter(|(at, _)| matches!(columns[*at].ty, ColumnType::Text | ColumnType::Varchar { .. }));
            texts.extend(
                strings
                    .flat_map(|(_, value)| parameters_in(value))
                    .filter(|it| has_spaces(it) && !compared.contains(it)),
            );
        }
        Ok(())
    }

    pub fn on(&self) -> &Expr {
        &self.merge.on
    }

    pub fn key_columns(&self) -> Vec<usize> {
        self.table.schema.key.iter().filter_map(|&id| self.table.schema.index_of(id)).collect()
    }

    pub fn old_value(&self, column: usize) -> Expr {
        syntax::field(&self.alias, &self.table.schema.columns[column])
    }

    /// The number of the clause that takes a row, or null if none does.
    pub fn clause_number(&self) -> Expr {
        if self.chooses_apart() { Expr::CompoundIdentifier(vec![syntax::quoted(CHOICE); 2]) } else { self.choice() }
    }

    fn chooses_apart(&self) -> bool {
        self.clauses.iter().any(|clause| has_subquery(&clause.condition))
    }

    pub fn choice(&self) -> Expr {
        case(self.clauses.iter().enumerate().map(|(index, clause)| (clause.condition.clone(), number(index))))
    }

    /// An expression that is computed only for the rows that this clause takes.
    pub fn only_for(&self, clause: usize, expr: Expr) -> Expr {
        let (left, right) = (Box::new(self.clause_number()), Box::new(number(clause)));
        case([(Expr::BinaryOp { left, op: BinaryOperator::Eq, right }, expr)])
    }

    /// A query whose outputs may use [`Self::clause_number`].
    pub fn deciding_query(&self, outputs: Vec<Expr>) -> Result<ast::Query> {
        let mut query = self.query(outputs)?;
        if self.chooses_apart() {
            let mut choice = syntax::select(Vec::new(), Vec::new(), None);
            let item = ast::SelectItem::ExprWithAlias { expr: self.choice(), alias: syntax::quoted(CHOICE) };
            syntax::select_of(&mut choice).projection.push(item);
            let alias = Some(syntax::alias(CHOICE));
            let relation = TableFactor::Derived { lateral: true, subquery: choice.into(), alias, sample: None };
            syntax::select_of(&mut query).from.push(TableWithJoins { relation, joins: Vec::new() });
        }
        Ok(query)
    }

    fn query(&self, outputs: Vec<Expr>) -> Result<ast::Query> {
        let mut from = match &self.merge.source {
            TableFactor::NestedJoin { table_with_joins, alias: None } => TableWithJoins::clone(table_with_joins),
            source => TableWithJoins { relation: source.clone(), joins: Vec::new() },
        };
        let inserts = self.clauses.iter().any(|clause| matches!(clause.action, RowAction::Insert(_)));
        let join = if inserts { JoinOperator::Left } else { JoinOperator::Inner };
        let join_operator = join(JoinConstraint::On(Expr::clone(&self.merge.on)));
        from.joins.push(ast::Join {
            relation: target::from(&self.table, &self.alias).relation,
            global: false,
            join_operator,
        });
        Ok(ast::Query { with: self.with.cloned(), ..syntax::select(outputs, vec![from], None) })
    }

    pub fn places(&self) -> Result<ParameterPlaces> {
        let mut places = ParameterPlaces::default();
        for clause in &self.clauses {
            places.clauses.push(self.query(vec![clause.condition.clone()])?.into());
            let values = clause.assignments.iter().map(|(index, value)| (value, &self.table.schema.columns[*index]));
            places.add_values(values, |values| self.query(values))?;
        }
        places.substitutes.push(target::no_rows(&self.table)?);
        Ok(places)
    }

    /// Whether the only row that could have matched a source row is the one with the key that this clause inserts for it.
    /// That is so if `ON` equates each column of the key with what is inserted there.
    pub fn inserts_the_key_it_sought(&self, clause: &WhenClause) -> bool {
        let mut equalities = Vec::new();
        let mut conditions = vec![&*self.merge.on];
        while let Some(condition) = conditions.pop() {
            match condition {
                Expr::Nested(inner) => conditions.push(inner),
                Expr::BinaryOp { left, op: BinaryOperator::And, right } => conditions.extend([&**left, right]),
                Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
                    equalities.extend([(left, right), (right, left)])
                }
                _ => {}
            }
        }
        self.key_columns().into_iter().all(|column| {
            let inserted = clause.assignments.iter().find(|(index, _)| *index == column);
            inserted.is_some_and(|(_, value)| {
                equalities.iter().any(|(ours, theirs)| is_same(ours, &self.old_value(column)) && is_same(theirs, value))
            })
        })
    }
}

/// Rewrites an expression of a `WHEN NOT MATCHED` clause, which cannot see the target. A bare name that the target has too
/// therefore means the source's column, although in the join it would be ambiguous.
struct SourceOnly<'a> {
    request: &'a MergeRequest<'a>,
    subquery_depth: usize,
}

impl VisitorMut for SourceOnly<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.subquery_depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
        self.subquery_depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let MergeRequest { table, alias, merge, .. } = self.request;
        match &*expr {
            _ if self.subquery_depth > 0 || syntax::is_default_keyword(expr) => {}
            Expr::CompoundIdentifier(path) if matches!(&path[..], [relation, _] if syntax::name(relation) == *alias) => {
                let message = format!("WHEN NOT MATCHED cannot refer to the target \"{alias}\"");
                return ControlFlow::Break(Error::invalid(SqlState::UNDEFINED_TABLE, message));
            }
            Expr::Identifier(name) if table.schema.column_named(&syntax::name(name)).is_some() => {
                let Some(source) = label(&merge.source) else {
                    let refusal = format!("a bare {name} in WHEN NOT MATCHED, where the source has no one name,");
                    return ControlFlow::Break(syntax::unsupported(refusal));
                };
                *expr = Expr::CompoundIdentifier(vec![source.clone(), name.clone()]);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// The name that qualifies the columns of a source, if it has just one.
fn label(source: &TableFactor) -> Option<&ast::Ident> {
    match source {
        TableFactor::Table { name, alias: None, .. } => name.0.last()?.as_ident(),
        TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::UNNEST { alias, .. }
        | TableFactor::NestedJoin { alias, .. } => alias.as_ref().map(|alias| &alias.name),
        _ => None,
    }
}

fn is_same(left: &Expr, right: &Expr) -> bool {
    match (left, right) {
        (Expr::CompoundIdentifier(left), Expr::CompoundIdentifier(right)) => {
            left.iter().map(syntax::name).eq(right.iter().map(syntax::name))
        }
        _ => left == right && !syntax::is_default_keyword(right) && !syntax::is_volatile(right),
    }
}

fn case(branches: impl IntoIterator<Item = (Expr, Expr)>) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: branches.into_iter().map(|(condition, result)| CaseWhen { condition, result }).collect(),
        else_result: None,
    }
}

fn number(number: usize) -> Expr {
    Expr::value(ast::Value::Number(number.to_string(), false))
}
