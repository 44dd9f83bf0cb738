//! What a query node lets clients in with, and the first password of the role `silt`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use silt_core::access::{ADMIN_NAME, RoleId, Verifier};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind};
use silt_host::sealing::SealingKeys;
use silt_log::{AccessDdl, CommitDelay, Ddl, RoleOption};
use silt_postgres::ClientSecurity;
use silt_txn::TransactionManager;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What a query node needs to let clients in, and to log in to sources.
pub struct Credentials {
    pub clients: ClientSecurity,
    pub first_password: Option<FirstPassword>,
    pub source_keys: Arc<SealingKeys>,
}

pub enum FirstPassword {
    Given(Verifier),
    /// The file may be deleted once it has served, so its absence matters only while `silt` has no password.
    Absent(PathBuf),
}

/// Gives `silt` this password unless it has one. It waits for as long as the log is away, because the node must not let
/// anyone in before this is done.
pub async fn set_first_password(transactions: &TransactionManager, password: &FirstPassword) -> Result<()> {
    let attempt = async || -> Result<(), Error> {
        let mut transaction = transactions.begin(RoleId::ADMIN, CommitDelay::Off);
        if transaction.catalog().await?.access.acting(RoleId::ADMIN)?.password.is_none() {
            let verifier = match password {
                FirstPassword::Given(verifier) => verifier,
                FirstPassword::Absent(path) => {
                    return Err(Error::invalid(SqlState::UNDEFINED_FILE, format!("{} does not exist", path.display())));
                }
            };
            let options = vec![RoleOption::Password(Some(verifier.clone()))];
            silt_statements::apply_ddl(
                &mut transaction,
                Ddl::Access(AccessDdl::AlterRole { name: ADMIN_NAME.to_owned(), options }),
            )
            .await?;
        }
        transaction.commit().await
    };
    loop {
        match attempt().await {
            Err(Error { kind: ErrorKind::Retry | ErrorKind::OverBudget | ErrorKind::OutcomeUnknown, .. }) => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            outcome => return outcome.context("cannot set the first password"),
        }
    }
}
