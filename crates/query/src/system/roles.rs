//! The functions that ask about roles and privileges, such as `has_table_privilege`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use silt_core::access::{Access, Acl, Privileges, RoleId, denied};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::functions::{Call, Function, Nulls};

use super::names::NameContext;

/// Where an inquiry finds its answers.
pub(super) struct Asked {
    pub snapshot: NameContext,
    /// Given if the snapshot is an older one. A role then has a right only if it has it in both.
    pub present: Option<NameContext>,
    pub asker: RoleId,
    pub is_in_view: bool,
}

impl Asked {
    fn answer(&self, ask: impl Fn(&NameContext) -> Result<Option<bool>>) -> Result<Option<bool>> {
        let then = ask(&self.snapshot)?;
        let Some(present) = &self.present else { return Ok(then) };
        match ask(present) {
            // A view may hide rows from those who have a right as well as from those who lack it, so neither answer is safe.
            Ok(Some(true)) if self.is_in_view && then != Some(true) => {
                Err(denied("permission denied: a view asks about a right that was granted after the snapshot"))
            }
            Ok(Some(has)) => Ok(then.map(|had| had && has)),
            // The role or the object has been dropped or renamed.
            Ok(None) | Err(_) => {
                let [older, later] = [&self.snapshot, present].map(|it| it.catalog.access.last_revocation);
                Ok(then.map(|had| had && older == later))
            }
        }
    }
}

/// Makes a function of `([role,] object, …, rights)`, which is true if the role has any right in a comma-separated list.
///
/// `argument_count` leaves out the role, which is the asker by default. `test` is given the role, the object and one right.
/// It gives `None` for an OID that no object has.
pub(super) fn inquiry(
    name: &'static str,
    argument_count: usize,
    asked: Asked,
    test: impl Fn(&NameContext, RoleId, &str, &str) -> Result<Option<bool>> + Send + Sync + 'static,
) -> Arc<ScalarUDF> {
    let counts = argument_count..=argument_count + 1;
    let returns = move |types: &[&DataType]| counts.contains(&types.len()).then_some(DataType::Boolean);
    Function::stable(name, Nulls::Whenever, returns, move |call: &Call| {
        let names_a_role = call.argument_count() > argument_count;
        let first = call.array_as(0, &DataType::Utf8View)?;
        let objects = call.array_as(usize::from(names_a_role), &DataType::Utf8View)?;
        let rights = call.array_as(call.argument_count() - 1, &DataType::Utf8View)?;
        let rows = itertools::izip!(first.as_string_view(), objects.as_string_view(), rights.as_string_view());
        let answers = rows.map(|row| {
            let (Some(first), Some(object), Some(rights)) = row else { return Ok(None) };
            asked.answer(|context| {
                let role = if names_a_role { role_of(&context.catalog.access, first)? } else { asked.asker };
                let mut rights = rights.split(',');
                rights
                    .try_fold(None, |any: Option<bool>, right| Ok(any.max(test(context, role, object, right.trim())?)))
            })
        });
        Ok(Arc::new(answers.collect::<Result<BooleanArray>>()?) as ArrayRef)
    })
}

pub(super) fn has_privilege(access: &Access, role: RoleId, acl: &Acl, right: &str) -> Result<bool> {
    let privilege = Privileges::named(right).ok_or_else(|| unrecognized(right))?;
    let is_public = || acl.grants.get(&role).is_some_and(|granted| granted.contains(privilege));
    Ok(if role == RoleId::PUBLIC { is_public() } else { access.has(role, acl, privilege) })
}

pub(super) fn has_role(access: &Access, role: RoleId, group: &str, right: &str) -> Result<bool> {
    let group = role_of(access, group)?;
    match &*right.to_lowercase() {
        "member" => Ok(access.may_become(role, group)),
        "usage" => Ok(access.has_rights_of(role, group)),
        _ => Err(unrecognized(right)),
    }
}

/// The text is a role's name or its OID.
fn role_of(access: &Access, text: &str) -> Result<RoleId> {
    if text == silt_log::PUBLIC {
        return Ok(RoleId::PUBLIC);
    }
    access.id_of(text).or_else(|unknown| text.parse().map(RoleId).map_err(|_| unknown))
}

pub(super) fn unrecognized(right: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("unrecognized privilege type: \"{right}\""))
}
