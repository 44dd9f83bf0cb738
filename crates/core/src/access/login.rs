//! The role that logged in, as opposed to the role that a statement runs as.
//!
//! A session's login was checked against the catalog of some earlier moment, and so was its `SET ROLE`. Both are therefore
//! checked again against every snapshot that its statements take, and by the log at each commit.

use serde::{Deserialize, Serialize};

use super::{Access, Privileges, RoleId, denied};
use crate::error::SqlState;
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    pub role: RoleId,
    /// Whether it gave no password, and the log could not confirm in time that it needed none.
    pub is_provisional: bool,
}

impl Login {
    /// Whether the privileges of `role` say all that there is to check.
    pub fn is_simply(self, role: RoleId) -> bool {
        self.role == role && !self.is_provisional
    }
}

impl Access {
    /// Whether a local client may log in as this role without a password.
    pub fn is_passwordless(&self, role: RoleId) -> bool {
        [RoleId::ADMIN, role].iter().all(|role| self.roles.get(role).is_some_and(|role| role.password.is_none()))
    }

    /// Checks that a session with this login may act as `role`.
    pub fn check_login(&self, login: Login, role: RoleId) -> Result<()> {
        let attributes = self.acting(login.role)?;
        let ended = |why: &str| Err(Error::invalid(SqlState::INVALID_AUTHORIZATION, why));
        if login.is_provisional && !self.is_passwordless(login.role) {
            return ended("this role now needs a password; connect again");
        }
        if login.is_provisional && !(attributes.can_log_in && self.has(login.role, &self.database, Privileges::CONNECT))
        {
            return ended("this role may no longer log in");
        }
        if login.role != role && !self.may_become(login.role, role) {
            return Err(denied("permission denied: the role that SET ROLE chose has been revoked"));
        }
        Ok(())
    }
}
