//! `CREATE ROLE`, `GRANT` and the like, from their text to the write set. They are transactional, like other DDL.

mod parser;
mod password;

use silt_core::Result;
use silt_core::access::Secret;
use silt_log::{AccessDdl, Ddl, RoleOption};

pub use self::password::verifier_of;
use super::Defined;
use super::tokens::Tokens;
use crate::values::literal::Bindings;
use crate::workspace::Workspace;

/// Runs a statement about roles or privileges.
pub(super) async fn define(workspace: &mut Workspace, tokens: Tokens, bindings: &Bindings) -> Result<Defined> {
    let catalog = workspace.fresh_catalog().await?;
    let (verb, changes) = parser::parse(tokens, &catalog, bindings)?;
    let mut notice = None;
    for change in changes {
        if let AccessDdl::DropRole { name, if_exists: true } = &change
            && catalog.access.find(name).is_none()
        {
            notice = Some(format!("role \"{name}\" does not exist, skipping"));
        }
        apply(workspace, change).await?;
    }
    Ok(Defined::noting(verb, notice))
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
