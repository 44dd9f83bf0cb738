//! Reads the statements about roles and privileges, in PostgreSQL's syntax. Each becomes a list of the log's [`AccessDdl`].
//!
//! The general SQL parser is not used, because it lacks several of these statements and quotes the text in its errors.

use std::time::Duration;

use datafusion::sql::sqlparser::tokenizer::Token;
use itertools::Itertools;
use silt_core::access::{FutureObjects, Object, Privileges, RoleId};
use silt_core::catalog::Catalog;
use silt_core::error::SqlState;
use silt_core::names::{no_such_schema, quote_if_needed};
use silt_core::settings::parse_duration;
use silt_core::{Error, ForeignKeys, Result};
use silt_log::{AccessDdl, RoleOption};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;

use super::password::verifier_of;
use crate::ddl::tokens::Tokens;

/// A `GRANT` makes one change for each pair from two lists, so a short text could ask for millions.
const MAX_CHANGES: usize = 50_000;
/// It must fit among a session's settings, or the role could not log in.
const MAX_SEARCH_PATH_BYTES: usize = 4_000;

/// Returns the statement's command tag, and what it asks of the log. Without a scope it only checks the syntax.
pub(in crate::ddl) fn parse(tokens: Tokens, scope: Option<GrantScope<'_>>) -> Result<(&'static str, Vec<AccessDdl>)> {
    let mut parser = AccessParser { tokens, scope };
    let statement = parser.statement()?;
    if parser.tokens.is_at_end() { Ok(statement) } else { Err(parser.tokens.expected("the end of the statement")) }
}

/// Where names are looked up.
type GrantScope<'a> = (&'a Catalog, &'a Bindings);

struct AccessParser<'a> {
    tokens: Tokens,
    scope: Option<GrantScope<'a>>,
}

impl AccessParser<'_> {
    fn statement(&mut self) -> Result<(&'static str, Vec<AccessDdl>)> {
        Ok(if self.tokens.eat("create user") {
            ("CREATE ROLE", self.create_role(vec![RoleOption::Login(true)])?)
        } else if self.tokens.eat_any(&["create role", "create group"]) {
            ("CREATE ROLE", self.create_role(Vec::new())?)
        } else if self.tokens.eat_any(&["alter role", "alter user"]) {
            ("ALTER ROLE", vec![self.alter_role()?])
        } else if self.tokens.eat_any(&["drop role", "drop user", "drop group"]) {
            let if_exists = self.tokens.eat("if exists");
            let names = self.tokens.list(Tokens::name)?;
            ("DROP ROLE", names.into_iter().map(|name| AccessDdl::DropRole { name, if_exists }).collect())
        } else if self.tokens.eat("grant") {
            self.grant(true)?
        } else if self.tokens.eat("revoke") {
            self.grant(false)?
        } else if self.tokens.eat("reassign owned by") {
            ("REASSIGN OWNED", self.reassign_owned()?)
        } else if self.tokens.eat("drop owned by") {
            ("DROP OWNED", self.drop_owned()?)
        } else if self.tokens.eat("alter default privileges") {
            ("ALTER DEFAULT PRIVILEGES", self.default_privileges()?)
        } else {
            self.tokens.refuse(&["alter group", "alter database"])?;
            return Err(self.tokens.expected("a statement about roles or privileges"));
        })
    }

    fn look_up<T: Default>(&self, find: impl FnOnce(GrantScope<'_>) -> Result<T>) -> Result<T> {
        self.scope.map_or_else(|| Ok(T::default()), find)
    }

    fn role(&mut self) -> Result<String> {
        self.tokens.role()?.map_or_else(|| self.current_role(), Ok)
    }

    fn current_role(&self) -> Result<String> {
        self.look_up(|(catalog, bindings)| Ok(catalog.access.acting(bindings.settings.role)?.name.clone()))
    }

    fn roles(&mut self) -> Result<Vec<String>> {
        let mut roles = Vec::new();
        while roles.is_empty() || self.tokens.eat(",") {
            self.tokens.eat("group");
            roles.push(self.role()?);
        }
        Ok(roles)
    }

    fn create_role(&mut self, mut options: Vec<RoleOption>) -> Result<Vec<AccessDdl>> {
        let name = self.tokens.name()?;
        let mut joins = Vec::new();
        self.tokens.eat("with");
        while !self.tokens.is_at_end() {
            if self.tokens.eat_any(&["in role", "in group"]) {
                joins.extend(memberships(&self.roles()?, std::slice::from_ref(&name), true));
            } else if self.tokens.eat_any(&["role", "user"]) {
                joins.extend(memberships(std::slice::from_ref(&name), &self.roles()?, true));
            } else {
                options.extend(self.role_option()?);
            }
        }
        Ok([AccessDdl::CreateRole { name, options }].into_iter().chain(joins).collect())
    }

    fn alter_role(&mut self) -> Result<AccessDdl> {
        let name = self.role()?;
        let mut options = Vec::new();
        if self.tokens.eat("in database") {
            self.database()?;
        }
        if self.tokens.eat("rename to") {
            options.push(RoleOption::Name(self.tokens.name()?));
        } else if self.tokens.eat("reset all") {
            options.extend([
                RoleOption::MaxStatementTimeout(None),
                RoleOption::SearchPath(None),
                RoleOption::ForeignKeys(None),
            ]);
        } else if self.tokens.eat_any(&["reset search_path", "set search_path to default", "set search_path = default"])
        {
            options.push(RoleOption::SearchPath(None));
        } else if self.tokens.eat_any(&["set search_path to", "set search_path ="]) {
            let schemas = self.tokens.list(|tokens| tokens.string().or_else(|_| tokens.name()))?;
            let path = schemas.iter().map(|schema| quote_if_needed(schema)).join(", ");
            syntax::refuse(path.len() > MAX_SEARCH_PATH_BYTES, "so long a search_path")?;
            options.push(RoleOption::SearchPath(Some(path)));
        } else if self.tokens.eat("reset silt . max_statement_timeout") {
            options.push(RoleOption::MaxStatementTimeout(None));
        } else if self.tokens.eat("set silt . max_statement_timeout") {
            self.tokens.eat_any(&["=", "to"]);
            options.push(RoleOption::MaxStatementTimeout(self.timeout()?));
        } else if self.tokens.eat("reset silt . foreign_keys") {
            options.push(RoleOption::ForeignKeys(None));
        } else if self.tokens.eat_any(&["set silt . foreign_keys to", "set silt . foreign_keys ="]) {
            let value = self.tokens.string().or_else(|_| self.tokens.name())?;
            options.push(RoleOption::ForeignKeys(ForeignKeys::named(&value)?));
        } else if self.tokens.eat_any(&["set", "reset"]) {
            return Err(Error::unsupported(
                "ALTER ROLE can only set search_path, silt.foreign_keys and silt.max_statement_timeout",
            ));
        } else {
            self.tokens.eat("with");
            while !self.tokens.is_at_end() {
                options.extend(self.role_option()?);
            }
        }
        Ok(AccessDdl::AlterRole { name, options })
    }

    /// A number without a unit is milliseconds, and zero means no limit, as for `statement_timeout`.
    fn timeout(&mut self) -> Result<Option<Duration>> {
        if self.tokens.eat("default") {
            return Ok(None);
        }
        let text = self.tokens.number::<u32>().map(|number| number.to_string()).or_else(|_| self.tokens.string())?;
        let timeout = text.parse().map(Duration::from_millis).or_else(|_| parse_duration(&text));
        let timeout = timeout.map_err(|why| Error::invalid(SqlState::INVALID_PARAMETER, why))?;
        if timeout.as_millis() > i32::MAX as u128 {
            return Err(Error::invalid(SqlState::INVALID_PARAMETER, "the timeout is too long"));
        }
        Ok(Some(timeout).filter(|timeout| !timeout.is_zero()))
    }

    /// Returns `None` for an option that only asks for what every role has.
    fn role_option(&mut self) -> Result<Option<RoleOption>> {
        type Flag = fn(bool) -> RoleOption;
        let flags: [(&str, Flag); 5] = [
            ("superuser", RoleOption::Superuser),
            ("login", RoleOption::Login),
            ("createrole", RoleOption::CreateRoles),
            ("inherit", RoleOption::Inherit),
            ("bypassrls", RoleOption::BypassPolicies),
        ];
        for (word, option) in flags {
            if self.tokens.eat(word) {
                return Ok(Some(option(true)));
            } else if self.tokens.eat(&format!("no{word}")) {
                return Ok(Some(option(false)));
            }
        }
        self.tokens.refuse(&["createdb", "replication", "valid until", "admin"])?;
        Ok(if self.tokens.eat_any(&["nocreatedb", "noreplication"]) {
            None
        } else if self.tokens.eat("connection limit - 1") {
            Some(RoleOption::MaxConnections(None))
        } else if self.tokens.eat("connection limit") {
            Some(RoleOption::MaxConnections(Some(self.tokens.number::<u32>()?.min(i32::MAX as u32))))
        } else if self.tokens.eat("password null") {
            Some(RoleOption::Password(None))
        } else if self.tokens.eat_any(&["password", "encrypted password"]) {
            Some(RoleOption::Password(verifier_of(&self.tokens.string()?)?))
        } else {
            return Err(self.tokens.expected("an option of a role"));
        })
    }

    /// Reads the rest of a `GRANT` or a `REVOKE`, of privileges or of roles.
    fn grant(&mut self, is_granted: bool) -> Result<(&'static str, Vec<AccessDdl>)> {
        let preposition = if is_granted { "to" } else { "from" };
        self.tokens.refuse(&["grant option for", "admin option for"])?;
        let mut changes = Vec::new();
        let verb = if self.tokens.has_ahead("on") {
            let privileges = self.privileges()?;
            let is_on_all_tables = self.tokens.eat("all tables in schema");
            let objects = if is_on_all_tables { self.tables_of_schemas()? } else { self.objects()? };
            self.tokens.expect(preposition)?;
            let grantees = self.roles()?;
            check_count(objects.len() * grantees.len())?;
            for (object, grantee) in itertools::iproduct!(objects, grantees) {
                changes.push(AccessDdl::SetPrivileges { object, privileges, grantee, is_granted });
            }
            // It may be meant for a dropped table too, as one that names its objects cannot be.
            changes.extend((is_on_all_tables && !is_granted).then_some(AccessDdl::NoteRevocation));
            if is_granted { "GRANT" } else { "REVOKE" }
        } else {
            let groups = self.roles()?;
            self.tokens.expect(preposition)?;
            let members = self.roles()?;
            check_count(groups.len() * members.len())?;
            changes = memberships(&groups, &members, is_granted);
            if is_granted { "GRANT ROLE" } else { "REVOKE ROLE" }
        };
        self.end_of_grant(is_granted).map(|()| (verb, changes))
    }

    fn end_of_grant(&mut self, is_granted: bool) -> Result<()> {
        self.tokens.refuse(&["with grant option", "with admin option", "granted by"])?;
        // Only owners grant, so no grant depends on another, and these two words mean the same.
        if !is_granted {
            self.tokens.eat_any(&["cascade", "restrict"]);
        }
        Ok(())
    }

    fn default_privileges(&mut self) -> Result<Vec<AccessDdl>> {
        let (mut creators, mut schemas) = (None, None);
        loop {
            if creators.is_none() && self.tokens.eat_any(&["for role", "for user"]) {
                creators = Some(self.roles()?);
            } else if schemas.is_none() && self.tokens.eat("in schema") {
                schemas = Some(self.schemas()?);
            } else {
                break;
            }
        }
        let creators = creators.map_or_else(|| self.current_role().map(|role| vec![role]), Ok)?;
        let is_granted = !self.tokens.eat("revoke");
        if is_granted {
            self.tokens.expect("grant")?;
        }
        self.tokens.refuse(&["grant option for"])?;
        let kinds_of_code = ["execute on functions", "execute on routines"];
        let (privileges, objects) = match self.tokens.eat_any(&kinds_of_code) {
            true => (None, Vec::new()),
            false => (self.privileges()?, self.future_objects(schemas)?),
        };
        self.tokens.expect(if is_granted { "to" } else { "from" })?;
        let grantees = self.roles()?;
        self.end_of_grant(is_granted)?;
        check_count(creators.len() * objects.len() * grantees.len())?;
        let change =
            |(creator, objects, grantee)| AccessDdl::SetDefaults { creator, objects, privileges, grantee, is_granted };
        Ok(itertools::iproduct!(creators, objects, grantees).map(change).collect())
    }

    /// A sequence has the privileges of its table, and there are no functions or types of users.
    fn future_objects(&mut self, schemas: Option<Vec<String>>) -> Result<Vec<FutureObjects>> {
        if self.tokens.eat_any(&["sequences", "functions", "routines", "types"]) {
            return Ok(Vec::new());
        }
        if self.tokens.eat("schemas") {
            let misplaced = Error::invalid(SqlState::INVALID_GRANT, "IN SCHEMA cannot be used with ON SCHEMAS");
            return if schemas.is_some() { Err(misplaced) } else { Ok(vec![FutureObjects::Schemas]) };
        }
        self.tokens.expect("tables")?;
        Ok(schemas
            .map_or(vec![FutureObjects::Relations], |all| all.into_iter().map(FutureObjects::RelationsIn).collect()))
    }

    /// Reads up to and including `ON`. Returns `None` for `ALL`.
    fn privileges(&mut self) -> Result<Option<Privileges>> {
        let mut privileges = None;
        if !self.tokens.eat_any(&["all privileges", "all"]) {
            let named =
                |token: &Token| if let Token::Word(word) = token { Privileges::named(&word.value) } else { None };
            let listed = self.tokens.list(|tokens| {
                tokens.take("a privilege", named).map_err(|error| error.context("unrecognized privilege type"))
            })?;
            privileges = listed.into_iter().reduce(|all, one| all | one);
        }
        syntax::refuse(self.tokens.eat("("), "a privilege on some columns (use a view)")?;
        self.tokens.expect("on").map(|()| privileges)
    }

    fn tables_of_schemas(&mut self) -> Result<Vec<Object>> {
        let schemas = self.schemas()?;
        self.look_up(|(catalog, _)| {
            Ok(schemas.iter().flat_map(|schema| catalog.names_in(schema)).cloned().map(Object::Relation).collect())
        })
    }

    fn objects(&mut self) -> Result<Vec<Object>> {
        Ok(if self.tokens.eat("schema") {
            self.schemas()?.into_iter().map(Object::Namespace).collect()
        } else if self.tokens.eat("database") {
            self.database().map(|()| vec![Object::Database])?
        } else if self.tokens.eat_any(&["all sequences in schema", "all functions in schema"]) {
            self.schemas().map(|_| Vec::new())?
        } else {
            self.tokens.eat("table");
            let names = self.tokens.list(Tokens::relation)?;
            self.look_up(|(catalog, bindings)| {
                names.iter().map(|name| bindings.existing(catalog, name).map(Object::Relation)).collect()
            })?
        })
    }

    fn schemas(&mut self) -> Result<Vec<String>> {
        let schemas = self.tokens.list(Tokens::name)?;
        let Some((catalog, bindings)) = self.scope else { return Ok(schemas) };
        let path = &bindings.settings.search_path;
        let missing = schemas.iter().find(|schema| !catalog.namespaces.contains(schema) || path.hides(schema));
        missing.map_or(Ok(()), |schema| Err(no_such_schema(schema)))?;
        Ok(schemas)
    }

    fn database(&mut self) -> Result<()> {
        if self.tokens.name()? == silt_query::DATABASE || self.scope.is_none() {
            return Ok(());
        }
        Err(Error::invalid(SqlState::UNDEFINED_OBJECT, format!("the only database is {}", silt_query::DATABASE)))
    }

    fn role_ids(&mut self) -> Result<Vec<RoleId>> {
        let names = self.roles()?;
        self.look_up(|(catalog, _)| names.iter().unique().map(|name| catalog.access.id_of(name)).collect())
    }

    fn reassign_owned(&mut self) -> Result<Vec<AccessDdl>> {
        let old_owners = self.role_ids()?;
        self.tokens.expect("to")?;
        let owner = self.role()?;
        let Some((catalog, _)) = self.scope else { return Ok(Vec::new()) };
        let is_owned = |object: &Object| old_owners.contains(&catalog.access.acl(object).owner);
        let reassign = |object| match object {
            Object::Relation(relation) => Some(AccessDdl::set_owner(relation, owner.clone())),
            Object::Namespace(schema) => Some(AccessDdl::set_schema_owner(schema, owner.clone())),
            Object::PublicSchema | Object::Database => None,
        };
        let names = old_owners.iter().map(|old| catalog.access.roles[old].name.clone());
        let departed = names.map(|from| AccessDdl::ReassignDeparted { from, to: owner.clone() });
        Ok(Self::all_objects(catalog).into_iter().filter(is_owned).filter_map(reassign).chain(departed).collect())
    }

    fn all_objects(catalog: &Catalog) -> Vec<Object> {
        let schemas = catalog.namespaces.by_name.iter().filter(|(_, it)| it.session_node.is_none());
        let schemas = schemas.map(|(name, _)| Object::Namespace(name.clone()));
        let relations = catalog.names.keys().filter(|name| !name.is_query_history());
        relations.cloned().map(Object::Relation).chain(schemas).chain([Object::Database]).collect()
    }

    /// Revokes all that the roles were granted. PostgreSQL would also drop what they own, which is refused here. Their dropped
    /// tables go to whoever runs it, if that role could have dropped them.
    fn drop_owned(&mut self) -> Result<Vec<AccessDdl>> {
        let roles = self.role_ids()?;
        self.tokens.eat_any(&["cascade", "restrict"]);
        let Some((catalog, bindings)) = self.scope else { return Ok(Vec::new()) };
        let access = &catalog.access;
        let mut changes = vec![AccessDdl::NoteRevocation];
        for role in roles.iter().filter(|&&role| access.has_rights_of(bindings.settings.role, role)) {
            changes
                .push(AccessDdl::ReassignDeparted { from: access.roles[role].name.clone(), to: self.current_role()? });
        }
        for role in roles.iter().filter(|role| catalog.policies().any(|(.., policy)| policy.roles.contains(role))) {
            changes.push(AccessDdl::LeavePolicies { name: access.roles[role].name.clone() });
        }
        for ((creator, objects), acl) in &access.defaults {
            for grantee in acl.grants.keys().filter(|grantee| roles.contains(creator) || roles.contains(grantee)) {
                let [creator, grantee] =
                    [creator, grantee].map(|&id| access.name_of(id).unwrap_or("public").to_owned());
                let objects = objects.clone();
                changes.push(AccessDdl::SetDefaults { creator, objects, privileges: None, grantee, is_granted: false });
            }
        }
        for (object, role) in itertools::iproduct!(Self::all_objects(catalog), roles) {
            let (acl, grantee) = (access.acl(&object), access.roles[&role].name.clone());
            if acl.owner == role {
                let message = format!("role \"{grantee}\" owns {object}; drop that, or use REASSIGN OWNED first");
                return Err(Error::unsupported(message));
            }
            if acl.grants.contains_key(&role) {
                changes.push(AccessDdl::SetPrivileges { object, privileges: None, grantee, is_granted: false });
            }
        }
        Ok(changes)
    }
}

fn check_count(changes: usize) -> Result<()> {
    if changes > MAX_CHANGES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the statement makes too many grants at once"));
    }
    Ok(())
}

fn memberships(groups: &[String], members: &[String], is_member: bool) -> Vec<AccessDdl> {
    let pairs = itertools::iproduct!(groups.iter().cloned(), members.iter().cloned());
    pairs.map(|(group, member)| AccessDdl::SetMembership { group, member, is_member }).collect()
}

#[cfg(test)]
mod tests {
    use silt_core::Epoch;

    use super::*;

    #[test]
    fn fuzz_access_statement() {
        let examples = [
            "CREATE USER \"a\" WITH NOINHERIT CONNECTION LIMIT -1 IN ROLE b, c PASSWORD 'SCRAM-SHA-256$1:YQ==$YQ==:YQ=='",
            "ALTER ROLE current_user SET silt.max_statement_timeout TO '1.5s';",
            "GRANT SELECT, INSERT ON TABLE public.t, u TO GROUP a, PUBLIC",
            "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM a CASCADE",
            "ALTER DEFAULT PRIVILEGES FOR ROLE silt IN SCHEMA public GRANT SELECT ON TABLES TO a, PUBLIC",
            "REASSIGN OWNED BY silt TO b",
            "DROP OWNED BY pg_checkpoint",
        ];
        let catalog = Catalog::new(Epoch(1));
        let settings = std::sync::Arc::<silt_query::QuerySettings>::default().with_role(RoleId::ADMIN);
        let bindings = Bindings { parameters: Vec::new(), settings, now_micros: 0, statement: Default::default() };
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(
                Tokens::of(&String::from_utf8_lossy(input))
                    .and_then(|tokens| parse(tokens, Some((&catalog, &bindings)))),
            );
        });
    }
}
