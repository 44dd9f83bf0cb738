//! `CREATE ROLE`, `GRANT` and the like, from their text to the write set. They are transactional, like other DDL.

pub(super) mod parser;
mod password;

use silt_core::Result;
use silt_core::access::{Access, RoleId, Secret, denied};
use silt_log::{AccessDdl, Ddl, RoleOption};
use silt_txn::values::literal::Bindings;
use silt_txn::workspace::Workspace;

pub use self::password::verifier_of;
use super::Defined;
use super::tokens::Tokens;

/// Runs a statement about roles or privileges.
pub(super) async fn define(workspace: &mut Workspace, tokens: Tokens, bindings: &Bindings) -> Result<Defined> {
    let catalog = workspace.fresh_catalog().await?;
    let (verb, changes) = parser::parse(tokens, Some((&catalog, bindings)))?;
    let mut notice = None;
    for change in changes {
        if let AccessDdl::DropRole { name, if_exists: true } = &change
            && catalog.access.find(name).is_none()
        {
            notice = Some(format!("role \"{name}\" does not exist, skipping"));
        }
        check_login_change(&catalog.access, workspace.role(), &change)?;
        apply(workspace, change).await?;
    }
    Ok(Defined::noting(verb, notice))
}

/// Whoever can log in as a member of a superuser can become one, so only a superuser may open that way in. The log does not
/// check this, because it must decide its old entries as it always has.
fn check_login_change(access: &Access, actor: RoleId, change: &AccessDdl) -> Result<()> {
    let AccessDdl::AlterRole { name, options } = change else { return Ok(()) };
    let opens_login = options.iter().any(|option| matches!(option, RoleOption::Password(_) | RoleOption::Login(true)));
    let Some((role, _)) = access.find(name).filter(|_| opens_login && !access.is_superuser(actor)) else {
        return Ok(());
    };
    if role != actor && access.roles.iter().any(|(group, it)| it.is_superuser && access.is_member(role, *group)) {
        return Err(denied(format!("permission denied for role \"{name}\": this needs SUPERUSER")));
    }
    Ok(())
}

/// Returns false if `IF EXISTS` left nothing to do.
pub(crate) async fn apply(workspace: &mut Workspace, change: AccessDdl) -> Result<bool> {
    if let AccessDdl::CreateRole { options, .. } | AccessDdl::AlterRole { options, .. } = &change
        && options.iter().any(|option| matches!(option, RoleOption::Password(Some(_))))
    {
        // The log decides deterministically, so it cannot draw the key itself.
        let key = Secret(rand::random::<[u8; 32]>().into());
        workspace.push_ddl(Ddl::Access(AccessDdl::OfferDecoyKey(key))).await?;
    }
    workspace.push_ddl(Ddl::Access(change)).await
}
