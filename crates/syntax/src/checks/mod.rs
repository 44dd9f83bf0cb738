//! What a query may use. Each check names what is allowed, and refuses everything else.

pub mod allow;
pub mod constants;
pub mod foreign;
pub mod growth;
pub mod listed;
pub mod qualifiers;
pub mod width;
pub mod zone_use;
