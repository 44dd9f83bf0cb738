//! SQL's write statements: DML, DDL and `COPY`, as users of a [`Transaction`](silt_txn::Transaction).
//!
//! A statement is read from its syntax, and ends as steps of the transaction's write set. Committing them, and repairing
//! them after a conflict, is the work of [`silt_txn`].
//!
//! Read `sql/mod.rs` and `sql/insert.rs` first, and then `ddl/mod.rs`.

// The compiler must look through a task of a load, and the query that computes its defaults, to see that it is `Send`.
#![recursion_limit = "256"]

mod ddl;
mod scope;
mod sql;
mod typed_ddl;

use std::sync::Arc;

use silt_core::Result;
use silt_core::access::RoleId;
use silt_fold::load::TableLoader;
use silt_host::rpc::Routes;
use silt_store::ExternalStores;
use silt_txn::TransactionManager;
use silt_txn::resources::ObjectAccess;

pub use self::ddl::access::verifier_of;
pub use self::ddl::past_table::checkpoint_as_of;
pub use self::ddl::past_view::refit_view;
pub use self::scope::{scope, scope_of_resend, shows_lasting_changes};
pub use self::sql::{CopyFormat, CopyHeader, CopyIn, CopyOptions, Done, Export, Returned, SqlWriter, keep_expiring};
// Only the benchmarks in `tools/loops` use these from outside.
pub use self::ddl::policy_columns::policy_using;
pub use self::sql::{CopyDecoder, CopyStatement};
pub use self::typed_ddl::apply_ddl;

/// From now on, lets `COPY` use these stores, and runs tasks of every node's loads.
pub fn serve_loads(
    manager: &TransactionManager,
    loader: TableLoader,
    stores: Arc<ExternalStores>,
    routes: &mut Routes,
) {
    loader.serve(routes);
    sql::serve_loads(manager.resources(), routes);
    manager.resources().objects.get_or_init(|| ObjectAccess { loader, stores });
}

/// Begins a `COPY … TO` a location, if the role may write there and nothing is there yet.
pub async fn export(manager: &TransactionManager, role: RoleId, url: &str) -> Result<Export> {
    Export::begin(manager.resources(), role, url).await
}
