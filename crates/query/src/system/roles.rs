//! The functions that ask about roles and privileges, such as `has_table_privilege`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use silt_core::access::{Access, Acl, Object, Privileges, RoleId};
use silt_core::catalog::Catalog;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_exec::settings::QuerySettings;
use silt_sql::functions::{Call, Function, Nulls};
use silt_syntax::former_roles::{changed_since, former_role_name};

use super::names::NameContext;

/// Where an inquiry finds its answers.
pub(super) struct Asked {
    pub snapshot: NameContext,
    /// Given if the snapshot is an older one. A role then has a right only if it has it in both.
    pub present: Option<NameContext>,
    pub asker: RoleId,
    pub is_in_view: bool,
}

/// One of the two times at which a question is put.
pub(super) struct AskedAt<'a> {
    pub names: &'a NameContext,
    other: &'a Access,
    is_in_view: bool,
}

impl AskedAt<'_> {
    /// The text is a role's OID or its name. That may be the name of either time, since rows are old, and views and `current_user` are not.
    fn role(&self, text: &str) -> Result<RoleId> {
        if text == silt_log::PUBLIC {
            return Ok(RoleId::PUBLIC);
        }
        let access = &self.names.catalog.access;
        let lasts = |role| access.roles.contains_key(&role) && self.other.roles.contains_key(&role);
        match (access.id_of(text), self.other.find(text)) {
            (Ok(own), Some((other, _))) if self.is_in_view && own != other && (lasts(own) || lasts(other)) => {
                Err(changed_since())
            }
            (Ok(role), _) | (_, Some((role, _))) => Ok(role),
            (Err(unknown), None) => text.parse().map(RoleId).map_err(|_| unknown),
        }
    }
}

impl Asked {
    fn answer(&self, ask: impl Fn(&AskedAt) -> Result<Option<bool>>) -> Result<Option<bool>> {
        let Self { snapshot, is_in_view, .. } = self;
        let ask =
            |names, other: &NameContext| ask(&AskedAt { names, other: &other.catalog.access, is_in_view: *is_in_view });
        let Some(present) = &self.present else { return ask(snapshot, snapshot) };
        let then = ask(snapshot, present)?;
        let had = then == Some(true);
        // There is no answer if the object has been dropped or renamed.
        let is_unrevoked = snapshot.catalog.access.last_revocation == present.catalog.access.last_revocation;
        let has = ask(present, snapshot).ok().flatten().unwrap_or(had && is_unrevoked);
        if *is_in_view && had != has { Err(changed_since()) } else { Ok(then.map(|had| had && has)) }
    }
}

/// Refuses a user's view the table `silt.<table>` of an older snapshot, if that would now say something else of the reader's rights.
pub(crate) fn check_rights_shown(table: &str, then: &Catalog, now: &Catalog, settings: &QuerySettings) -> Result<()> {
    let shows_relations = matches!(table, "grants" | "relations" | "columns" | "constraints");
    let shows_schemas = matches!(table, "grants" | "schemas");
    let shows_rights = shows_relations || shows_schemas || matches!(table, "roles" | "role_members");
    if now.access.is_superuser(settings.role) {
        return Ok(());
    }
    if !shows_rights {
        // Such a table may give the reader's name as it is today, as `sessions` does.
        let mut readers = settings.login.iter().map(|it| it.role).chain([settings.role]);
        let was_anothers = |reader| {
            then.access.roles.iter().any(|(&other, it)| other != reader && now.access.name_of(reader) == Some(&it.name))
        };
        return if readers.any(was_anothers) { Err(changed_since()) } else { Ok(()) };
    }
    if let Some(name) = now.access.name_of(settings.role) {
        former_role_name(name, &then.access, &now.access)?;
    }
    let both = [&then.access, &now.access];
    let [old, new] = both.map(|it| it.objects().filter(|it| shows_schemas && !matches!(it, Object::Relation(_))));
    let lasting = Vec::from_iter(new);
    let schemas = Vec::from_iter(old);
    let has_revocations = then.access.last_revocation != now.access.last_revocation;
    let login = settings.login.map(|it| it.role).filter(|&it| !now.access.is_superuser(it));
    let is_held = |role: &RoleId| login.iter().chain([&settings.role]).any(|&it| then.access.may_become(it, *role));
    for role in then.access.roles.keys().copied().filter(is_held).chain([settings.role, RoleId::PUBLIC]) {
        let [old, new] = both.map(|access| {
            access
                .roles
                .get(&role)
                .map(|it| (&it.name, it.is_superuser, it.can_create_roles, it.inherits, &it.member_of))
        });
        // Any revocation may have been on an object that has since been dropped or renamed.
        let differ = |acls: [&Acl; 2], has_its_name: bool| {
            let [old, new] = acls.map(|acl| (acl.owner == role, acl.grants.get(&role)));
            if has_its_name { old != new } else { has_revocations && old != (false, None) }
        };
        let is_regranted = |name| differ(both.map(|access| access.relation(name)), now.names.contains_key(name));
        let is_schema_regranted =
            schemas.iter().any(|it| differ(both.map(|access| access.acl(it)), lasting.contains(it)));
        if old != new || is_schema_regranted || (shows_relations && then.names.keys().any(is_regranted)) {
            return Err(changed_since());
        }
    }
    Ok(())
}

/// Makes a function of `([role,] object, …, rights)`, which is true if the role has any right in a comma-separated list.
///
/// `argument_count` leaves out the role, which is the asker by default. `test` is given the role, the object and one right.
/// It gives `None` for an OID that no object has.
pub(super) fn inquiry(
    name: &'static str,
    argument_count: usize,
    asked: Asked,
    test: impl Fn(&AskedAt, RoleId, &str, &str) -> Result<Option<bool>> + Send + Sync + 'static,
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
            asked.answer(|moment| {
                let role = if names_a_role { moment.role(first)? } else { asked.asker };
                let mut rights = rights.split(',');
                rights.try_fold(None, |any: Option<bool>, right| Ok(any.max(test(moment, role, object, right.trim())?)))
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

pub(super) fn has_role(moment: &AskedAt, role: RoleId, group: &str, right: &str) -> Result<bool> {
    let (access, group) = (&moment.names.catalog.access, moment.role(group)?);
    match &*right.to_lowercase() {
        "member" => Ok(access.may_become(role, group)),
        "usage" => Ok(access.has_rights_of(role, group)),
        _ => Err(unrecognized(right)),
    }
}

pub(super) fn unrecognized(right: &str) -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, format!("unrecognized privilege type: \"{right}\""))
}
