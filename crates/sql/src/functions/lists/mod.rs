//! Every function, operator and cast that SQL can reach.
//!
//! DataFusion has hundreds of functions, and many bear a PostgreSQL name with another meaning. So nothing is reachable
//! because DataFusion has it: it must be on the list of one of the families in this folder. Each entry has a
//! [`Standing`]. Users see the lists in `silt.functions`, from which `tests/differential/edges.py` learns what it must compare
//! with PostgreSQL.
//!
//! A new function is one entry, with an overload for each of its signatures in PostgreSQL:
//!
//! ```text
//! list.postgres("gcd")
//!     .kernel(&[Int4, Int4], Int4, |call| call.map2(gcd::<i32>))
//!     .kernel(&[Int8, Int8], Int8, |call| call.map2(gcd::<i64>));
//! ```
//!
//! The line `gcd(*)` in the family's file under `tests/differential/edges/` then compares both on edge values.
//!
//! An entry without overloads is the function of that name in the registry, which takes whatever its own signature
//! allows. The registry has DataFusion's functions and those that the entries bring.

mod aggregates;
mod arrays;
mod entry;
mod json;
mod numbers;
mod strings;
mod system;
#[cfg(test)]
mod tests;
mod times;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use datafusion::logical_expr::ScalarUDF;

pub use self::entry::{List, ListEntry, Registered, Standing};
pub use super::overloads::Kind;
use super::overloads::Overloads;
use super::signature::Type;

pub static LISTS: LazyLock<Lists> = LazyLock::new(|| {
    Lists::of([
        List::of("numbers", numbers::list),
        List::of("times", times::list),
        List::of("strings", strings::list),
        List::of("arrays", arrays::list),
        List::of("json", json::list),
        List::of("aggregates", aggregates::list),
        List::of("system", system::list),
    ])
});

pub struct Lists {
    pub families: Vec<List>,
    /// A name is listed once, so this has the place of its family and of its entry.
    functions: HashMap<&'static str, (usize, usize)>,
    /// For each function with overloads, and each operator, what stands for a call until an overload is chosen.
    /// Several families may add overloads to one operator.
    overloaded: HashMap<(Kind, &'static str), Arc<ScalarUDF>>,
}

impl Lists {
    fn of(families: impl Into<Vec<List>>) -> Self {
        let families = families.into();
        let mut functions = HashMap::new();
        let mut overloads = HashMap::<_, Vec<_>>::new();
        for (family, list) in families.iter().enumerate() {
            for (index, entry) in list.entries.iter().enumerate() {
                for &name in &entry.names {
                    if entry.kind == Kind::Function {
                        assert!(functions.insert(name, (family, index)).is_none(), "{name} is listed twice");
                    }
                    if !entry.overloads.is_empty() {
                        overloads.entry((entry.kind, name)).or_default().extend(entry.overloads.iter().cloned());
                    }
                }
            }
        }
        let overloaded =
            overloads.into_iter().map(|((kind, name), all)| ((kind, name), Overloads::udf(kind, name, all)));
        Self { families, functions, overloaded: overloaded.collect() }
    }

    pub fn entries(&self) -> impl Iterator<Item = &ListEntry> {
        self.families.iter().flat_map(|list| &list.entries)
    }

    /// The entry of a function, if the planner may call it.
    pub fn function(&self, name: &str) -> Option<&ListEntry> {
        let &(family, index) = self.functions.get(name)?;
        Some(&self.families[family].entries[index]).filter(|entry| entry.standing != Standing::Refused)
    }

    /// Whether the text of a query may call this function.
    pub fn is_public(&self, name: &str) -> bool {
        self.function(name).is_some_and(|entry| entry.standing != Standing::Internal)
    }

    pub fn public_names(&self) -> Vec<String> {
        self.functions.keys().filter(|name| self.is_public(name)).map(|&name| name.to_owned()).collect()
    }

    /// The name to look for in the registry when a query calls a function that has no overloads.
    pub fn registered_name<'a>(&self, name: &'a str) -> Option<&'a str> {
        self.function(name).filter(|entry| entry.overloads.is_empty()).map(|entry| entry.target.unwrap_or(name))
    }

    pub fn overloaded(&self, kind: Kind, name: &str) -> Option<Arc<ScalarUDF>> {
        let overloaded: &HashMap<(Kind, &str), _> = &self.overloaded;
        overloaded.get(&(kind, name)).cloned()
    }

    /// What the entries add to the registry, where it takes the place of anything of the same name.
    pub fn registered(&self) -> impl Iterator<Item = &Registered> {
        self.entries().flat_map(|entry| &entry.registered)
    }

    /// As in a call, a `BIGINT` may stand for an `INT`.
    pub fn has_cast(&self, from: Type, to: Type) -> bool {
        let is_listed = |from| self.families.iter().any(|list| list.casts.contains(&(from, to)));
        from == to || is_listed(from) || (from == Type::Int8 && is_listed(Type::Int4))
    }

    pub fn has_type_name(&self, name: &str) -> bool {
        self.families.iter().any(|list| list.type_names.contains(&name))
    }
}
