//! The values that a policy takes from its session, as placeholders of a [generic plan](super::plan_cache).
//!
//! ```text
//! game = current_setting('app.game')::int        game = $3
//! ```
//!
//! One plan then serves every tenant. A value is used only if it plainly has the column's type. Any other, such as that of a
//! setting which is not set, has its query planned in the ordinary way.

use datafusion::sql::sqlparser::ast::{BinaryOperator, CastKind, Expr, FunctionArguments, SelectItem, Value};
use silt_core::ColumnType;
use silt_exec::settings::QuerySettings;
use silt_sql::types::declared::column_type;
use silt_syntax::tree::syntax::{arguments, binary, last_name, literal, string_in, take};

use crate::request::QueryScope;

pub(super) struct SessionValues {
    /// How many placeholders the query has of its own.
    pub earlier: usize,
    pub taken: Vec<SessionValue>,
}

pub(super) struct SessionValue {
    source: ValueSource,
    /// What its text is cast to.
    ty: ColumnType,
}

enum ValueSource {
    /// One of the application's own, in lower case.
    Setting(String),
    CurrentUser,
    SessionUser,
}

impl SessionValues {
    /// If this compares a column with such a value, puts a placeholder there. `type_of` knows the columns.
    pub fn take_from(&mut self, comparison: &mut Expr, type_of: &dyn Fn(&Expr) -> Option<ColumnType>) {
        use ColumnType::*;
        let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = comparison else { return };
        let (column, other) = if type_of(bare(left)).is_some() { (bare(left), right) } else { (bare(right), left) };
        let Some((ty, value)) = type_of(column).zip(SessionValue::of(other)) else { return };
        if matches!(
            (ty, value.ty),
            (SmallInt | Int | BigInt, SmallInt | Int | BigInt) | (Text | Varchar { .. }, Text) | (Uuid, Uuid)
        ) {
            self.taken.push(value);
            let placeholder = Expr::value(Value::Placeholder(format!("${}", self.earlier + self.taken.len())));
            *comparison = binary(take(column), BinaryOperator::Eq, placeholder);
        }
    }
}

fn bare(expr: &mut Expr) -> &mut Expr {
    if let Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// A string, which a dump of PostgreSQL casts to `text`.
fn text_in(expr: &mut Expr) -> Option<&str> {
    match bare(expr) {
        Expr::Cast { expr, data_type, .. } => {
            string_in(expr).filter(|_| column_type(data_type).ok() == Some(ColumnType::Text))
        }
        other => string_in(other),
    }
}

impl SessionValue {
    fn of(expr: &mut Expr) -> Option<Self> {
        let text = |source| Some(Self { source, ty: ColumnType::Text });
        match bare(expr) {
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. } => {
                let value = Self::of(expr).filter(|value| value.ty == ColumnType::Text)?;
                Some(Self { ty: column_type(data_type).ok()?, ..value })
            }
            // PostgreSQL's users write `(SELECT …)` around a call so that it is made once.
            Expr::Subquery(query) => match &query.body.as_select()?.projection[..] {
                [item @ (SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. })] => {
                    Self::of(&mut value.clone()).filter(|_| query.to_string() == format!("SELECT {item}"))
                }
                _ => None,
            },
            Expr::Function(call) if call.over.is_none() && call.filter.is_none() => {
                let is_keyword = call.args == FunctionArguments::None;
                match (&*last_name(&call.name), &mut Vec::from_iter(arguments(call))[..]) {
                    ("current_user" | "user", []) if is_keyword => text(ValueSource::CurrentUser),
                    ("session_user", []) if is_keyword => text(ValueSource::SessionUser),
                    ("current_setting", [name, flags @ ..])
                        if flags.iter().all(|flag| matches!(literal(flag), Some(Value::Boolean(_)))) =>
                    {
                        text(ValueSource::Setting(text_in(name).filter(|name| name.contains('.'))?.to_lowercase()))
                    }
                    // An empty value is never used.
                    ("nullif", [value, empty]) => {
                        Self::of(value).filter(|value| value.ty == ColumnType::Text && text_in(empty) == Some(""))
                    }
                    _ => None,
                }
            }
            _ => None,
        }
    }

    /// `None` unless the value is plain.
    pub fn text<'a>(&self, settings: &'a QuerySettings, scope: &'a QueryScope) -> Option<&'a str> {
        let name_of = |role| {
            let name = scope.catalog.access.name_of(role);
            name.filter(|_| scope.present.as_ref().is_none_or(|present| present.access.name_of(role) == name))
        };
        let text = match &self.source {
            ValueSource::Setting(name) => settings.variable(name),
            ValueSource::CurrentUser => settings.login.and(name_of(settings.role)),
            ValueSource::SessionUser => name_of(settings.login?.role),
        };
        text.filter(|text| match self.ty {
            ColumnType::SmallInt => text.parse::<i16>().is_ok(),
            ColumnType::Int => text.parse::<i32>().is_ok(),
            _ => !text.is_empty(),
        })
    }
}
