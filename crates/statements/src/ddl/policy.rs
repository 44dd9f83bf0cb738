//! `CREATE`, `ALTER` and `DROP POLICY`, and the switches of row-level security.

use silt_core::Result;
use silt_core::access::Object;
use silt_core::names::{WrittenName, no_such_relation};
use silt_log::ddl::{PolicyChange, wrong_kind};
use silt_log::{Ddl, PUBLIC};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use super::policy_condition::define_condition;
use super::tokens::Tokens;
use super::{Defined, does_not_exist};

pub(super) struct PolicyRequest {
    verb: &'static str,
    table: WrittenName,
    if_exists: bool,
    /// They lack their roles and their condition.
    changes: Vec<PolicyChange>,
    /// `None` among them is `CURRENT_USER`.
    roles: Option<Vec<Option<String>>>,
    condition: Option<String>,
}

/// Returns `None`, having read nothing, if the statement is not one of these.
pub(super) fn parse(tokens: &mut Tokens) -> Result<Option<PolicyRequest>> {
    let request = |verb, table, if_exists, changes| PolicyRequest {
        verb,
        table,
        if_exists,
        changes,
        roles: None,
        condition: None,
    };
    let request = if tokens.eat("create policy") {
        let (name, table) = name_and_table(tokens)?;
        let is_restrictive = !tokens.eat("as permissive") && tokens.eat("as restrictive");
        if !tokens.eat("for select") {
            return Err(
                syntax::unsupported("a policy for writes").with_hint("Write FOR SELECT: the default is FOR ALL.")
            );
        }
        let create = PolicyChange::Create { name, is_restrictive, roles: vec![PUBLIC.into()], condition: None };
        with_clauses(request("CREATE POLICY", table, false, vec![create]), tokens)?
    } else if tokens.eat("alter policy") {
        let (name, table) = name_and_table(tokens)?;
        if tokens.eat("rename to") {
            request("ALTER POLICY", table, false, vec![PolicyChange::Rename { name, to: tokens.name()? }])
        } else {
            let alter = PolicyChange::Alter { name, roles: None, condition: None };
            with_clauses(request("ALTER POLICY", table, false, vec![alter]), tokens)?
        }
    } else if tokens.eat("drop policy") {
        let if_exists = tokens.eat("if exists");
        let (name, table) = name_and_table(tokens)?;
        tokens.eat_any(&["cascade", "restrict"]);
        request("DROP POLICY", table, if_exists, vec![PolicyChange::Drop { name, if_exists }])
    } else if let Some((if_exists, table, first)) = tokens.attempt(first_switch) {
        let mut changes = vec![first];
        while tokens.eat(",") {
            changes.push(switch(tokens)?);
        }
        request("ALTER TABLE", table, if_exists, changes)
    } else {
        return Ok(None);
    };
    if tokens.is_at_end() { Ok(Some(request)) } else { Err(tokens.expected("the end of the statement")) }
}

fn name_and_table(tokens: &mut Tokens) -> Result<(String, WrittenName)> {
    let name = tokens.name()?;
    tokens.expect("on")?;
    Ok((name, tokens.relation()?))
}

fn with_clauses(request: PolicyRequest, tokens: &mut Tokens) -> Result<PolicyRequest> {
    let roles = tokens.eat("to").then(|| tokens.list(Tokens::role)).transpose()?;
    let condition = tokens.eat("using").then(|| tokens.in_parentheses()).transpose()?;
    if tokens.eat("with check") {
        return Err(syntax::syntax_error("WITH CHECK cannot be applied to SELECT"));
    }
    Ok(PolicyRequest { roles, condition, ..request })
}

fn first_switch(tokens: &mut Tokens) -> Result<(bool, WrittenName, PolicyChange)> {
    tokens.expect("alter table")?;
    let if_exists = tokens.eat("if exists");
    tokens.eat("only");
    Ok((if_exists, tokens.relation()?, switch(tokens)?))
}

fn switch(tokens: &mut Tokens) -> Result<PolicyChange> {
    let switches = [
        ("enable", PolicyChange::Enable(true)),
        ("disable", PolicyChange::Enable(false)),
        ("force", PolicyChange::Force(true)),
        ("no force", PolicyChange::Force(false)),
    ];
    let found = switches.into_iter().find(|(words, _)| tokens.eat(&format!("{words} row level security")));
    found
        .map(|(_, change)| change)
        .ok_or_else(|| syntax::unsupported("another change beside that of row-level security"))
}

pub(super) async fn perform(workspace: &mut Workspace, request: PolicyRequest, bindings: &Bindings) -> Result<Defined> {
    let PolicyRequest { verb, table: written, if_exists, changes, roles, condition } = request;
    let catalog = workspace.fresh_catalog().await?;
    let name = match bindings.find(&catalog, &written)? {
        Some(name) => name,
        None if if_exists => {
            workspace.rely_on_absence(&catalog, &written)?;
            return Ok(Defined::noting(verb, Some(does_not_exist(&written))));
        }
        None => return Err(no_such_relation(written)),
    };
    // The log checks this too, but only after the condition has been planned.
    if condition.is_some() {
        catalog.access.check_owner(workspace.role(), &Object::Relation(name.clone()))?;
    }
    let table = catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))?;
    let own_name = &catalog.access.acting(workspace.role())?.name;
    let roles =
        roles.map(|roles| Vec::from_iter(roles.into_iter().map(|role| role.unwrap_or_else(|| own_name.clone()))));
    let condition = match condition {
        Some(text) => Some(define_condition(workspace, table, &text, bindings).await?),
        None => None,
    };
    let mut notice = None;
    for change in changes {
        let (roles, condition) = (roles.clone(), condition.clone());
        let change = match change {
            PolicyChange::Create { name, is_restrictive, roles: everyone, .. } => {
                PolicyChange::Create { name, is_restrictive, roles: roles.unwrap_or(everyone), condition }
            }
            PolicyChange::Alter { name, .. } => PolicyChange::Alter { name, roles, condition },
            other => other,
        };
        if !workspace.push_ddl(Ddl::policy(&name, change)).await? {
            notice = Some(format!("the policy does not exist for relation \"{name}\", skipping"));
        }
    }
    Ok(Defined::noting(verb, notice))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_policy_statement() {
        let examples = [
            "CREATE POLICY \"p\" ON a.t AS RESTRICTIVE FOR SELECT TO b, current_user USING (x IN (SELECT ')' FROM u))",
            "ALTER POLICY p ON t RENAME TO q;",
            "DROP POLICY IF EXISTS p ON t CASCADE",
            "ALTER TABLE IF EXISTS ONLY t ENABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
            drop(Tokens::of(&String::from_utf8_lossy(input)).and_then(|mut tokens| parse(&mut tokens)));
        });
    }
}
