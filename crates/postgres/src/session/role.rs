//! The roles of a session: the one that logged in, and the one that `SET ROLE` chose.
//!
//! Privileges are not checked here, but by the engine and the transaction manager for each statement. They also check
//! [the login](Login), against the statement's own snapshot. The session only follows its role's limits, and ends once its
//! node hears that its role is gone.

use std::sync::{Arc, Weak};
use std::time::Duration;

use silt_core::access::{Access, Login, RoleId, SqlRole, denied};
use silt_core::catalog::Catalog;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::watch;
use silt_log::CommitDelay;
use silt_txn::Transaction;

use super::Session;
use super::login::AcceptedLogin;
use super::variables::NO_ROLE;

/// Keeps a session's login up to date with the catalog.
pub(super) struct LoginWatch {
    login: Login,
    attributes: Arc<SqlRole>,
    /// The roles as they were last heard of, once the session has run a statement.
    access: Option<Arc<Access>>,
    /// The roles that the login was last checked against.
    checked: Weak<Access>,
    catalog: watch::Receiver<Arc<Catalog>>,
}

impl LoginWatch {
    pub fn new(AcceptedLogin { login, attributes }: AcceptedLogin, mut catalog: watch::Receiver<Arc<Catalog>>) -> Self {
        // The role may have changed while its client was proving its password.
        catalog.mark_changed();
        Self { login, attributes, access: None, checked: Weak::new(), catalog }
    }

    /// Fails if the session must end. Unless the catalog has changed, it costs one atomic load.
    fn refresh(&mut self, current_role: RoleId) -> Result<()> {
        if !self.catalog.has_changed().unwrap_or(false) {
            return Ok(());
        }
        let access = Arc::clone(&self.catalog.borrow_and_update().access);
        // Other edits, such as folds, come at any time, and must not decide how a statement is refused.
        if std::ptr::eq(self.checked.as_ptr(), &*access) {
            return Ok(());
        }
        let ended = |why: Error| Error::invalid(SqlState::INVALID_AUTHORIZATION, why);
        access.check_login(self.login, current_role).map_err(ended)?;
        self.attributes = Arc::clone(&access.roles[&self.login.role]);
        self.checked = Arc::downgrade(&access);
        self.access = Some(access);
        Ok(())
    }
}

impl Session {
    /// The role whose rights the next statement has.
    pub(super) fn role(&self) -> RoleId {
        self.variables.query.role
    }

    pub(super) fn check_login(&mut self) -> Result<()> {
        self.login.refresh(self.variables.query.role)
    }

    /// The role of a statement that has no snapshot of its own, once the log has confirmed that the session may be it.
    pub(super) async fn confirmed_role(&mut self) -> Result<RoleId> {
        if !self.login.login.is_simply(self.role()) {
            let catalog = self.client.watch(Box::pin(self.server.engine.log().snapshot())).await?.catalog;
            self.variables.query.check_login(&catalog.access)?;
        }
        Ok(self.role())
    }

    pub(super) fn begin_transaction(&self, commit_delay: CommitDelay) -> Transaction {
        self.server.transactions.begin(self.role(), commit_delay).with_login(self.login.login)
    }

    /// Starts a statement's clock.
    pub(super) fn begin_statement(&mut self) {
        self.has_ended_resend = false;
        self.in_flight = None;
        self.client.begin_statement(self.statement_timeout());
    }

    /// The least of the session's own timeout, its role's limit and the node's.
    pub(super) fn statement_timeout(&self) -> Option<Duration> {
        self.variables.statement_timeout.into_iter().chain(self.time_limit()).min()
    }

    /// The least of the node's limit, the login's and that of the role that `SET ROLE` chose. The session cannot raise it.
    pub(super) fn time_limit(&self) -> Option<Duration> {
        let node_limit = Some(self.server.settings.max_statement_timeout).filter(|limit| *limit != Duration::ZERO);
        let chosen = self.login.access.as_ref().and_then(|access| access.roles.get(&self.role()));
        chosen
            .into_iter()
            .chain([&self.login.attributes])
            .flat_map(|it| it.max_statement_timeout)
            .chain(node_limit)
            .min()
    }

    /// `SET ROLE`. Without a name, it goes back to the role that logged in.
    pub(super) async fn set_role(&mut self, name: Option<&str>, is_local: bool) -> Result<()> {
        let login = self.login.login;
        let (role, name, is_superuser) = match name.filter(|&name| name != NO_ROLE) {
            None => (login.role, NO_ROLE, self.login.attributes.is_superuser),
            Some(name) => {
                let catalog = self.client.watch(Box::pin(self.server.engine.log().snapshot())).await?.catalog;
                catalog.access.check_login(login, login.role)?;
                if let Some(writes) = &mut self.block.writes {
                    let pending = self.client.watch(Box::pin(writes.catalog())).await?;
                    // Until the commit, another transaction may create a role with the same id, and other rights.
                    if pending.access.id_of(name).is_ok_and(|role| catalog.access.id_of(name).ok() != Some(role)) {
                        let refusal =
                            format!("SET ROLE cannot choose \"{name}\" in the transaction that gave a role that name");
                        return Err(Error::unsupported(refusal).with_hint("Commit first."));
                    }
                }
                let role = assumable(&catalog.access, login.role, name)?;
                self.login.access = Some(Arc::clone(&catalog.access));
                (role, name, catalog.access.is_superuser(role))
            }
        };
        self.change_variables(is_local, |variables| Ok(variables.with_role(role, name, is_superuser)))
    }
}

fn assumable(access: &Access, login: RoleId, name: &str) -> Result<RoleId> {
    let role = access.id_of(name).map_err(|unknown| Error::invalid(SqlState::INVALID_PARAMETER, unknown))?;
    if access.may_become(login, role) {
        Ok(role)
    } else {
        Err(denied(format!("permission denied to set role \"{name}\"")))
    }
}
