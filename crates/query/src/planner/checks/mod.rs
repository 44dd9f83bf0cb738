//! What a query may use. Each check names what is allowed, and refuses everything else.

pub(crate) mod allow;
pub(crate) mod constants;
pub(crate) mod foreign;
pub(crate) mod growth;
pub(crate) mod listed;
pub(crate) mod qualifiers;
pub(crate) mod width;
pub(crate) mod zone_use;
