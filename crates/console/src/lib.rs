//! The web console: one page, and a way for it to run SQL.
//!
//! It is an ordinary client of the PostgreSQL protocol, and has no rights of its own. Each request brings a role and a password,
//! and gets a new session. So there is no cookie, and no state. The page is in `page/`, and is served as it is written.

mod fates;
mod guard;
mod listener;
mod page;
mod script;
mod visitor;

pub use self::listener::{Console, serve};
pub use self::visitor::{ConsoleVisitor, SqlConnector};
