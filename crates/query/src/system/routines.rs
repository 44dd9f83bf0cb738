//! The functions that `pg_proc` lists: those that a query may call, and those by which drivers know each type.

use std::sync::LazyLock;

use itertools::Itertools;
use silt_sql::functions::lists::{Kind, LISTS, Standing};
use silt_sql::functions::signature::Type;

use super::types::{self, TYPES};

/// Functions are numbered from here in the order of their lists, so an OID lasts only as long as the release.
const FIRST_OID: i64 = 14_000;

pub(super) struct Routine {
    pub oid: i64,
    pub name: &'static str,
    /// The OIDs of the types. A function whose signatures are not listed takes and gives `"any"`.
    pub arguments: Vec<u32>,
    pub result: u32,
    pub is_aggregate: bool,
}

pub(super) static ROUTINES: LazyLock<Vec<Routine>> = LazyLock::new(|| {
    let any = type_oid(Type::Any);
    let mut routines = Vec::new();
    for list in &LISTS.families {
        let is_public = |standing: &Standing| matches!(standing, Standing::Postgres | Standing::Extension(_));
        for entry in list.entries.iter().filter(|entry| entry.kind == Kind::Function && is_public(&entry.standing)) {
            let signatures = entry.overloads.iter().map(|overload| {
                (overload.parameters.iter().copied().map(type_oid).collect_vec(), type_oid(overload.returns.shown))
            });
            let signatures = signatures.pad_using(1, |_| (vec![any], any)).collect_vec();
            for (&name, (arguments, result)) in entry.names.iter().cartesian_product(signatures) {
                let (oid, is_aggregate) = (FIRST_OID + routines.len() as i64, list.family == "aggregates");
                routines.push(Routine { oid, name, arguments, result, is_aggregate });
            }
        }
    }
    let of_types = TYPES.iter().flat_map(|ty| ty.functions).filter(|&(_, oid)| oid != 0).unique();
    let routine = |(name, oid): (_, u32)| Routine {
        oid: oid.into(),
        name,
        arguments: vec![any],
        result: any,
        is_aggregate: false,
    };
    of_types.map(routine).chain(routines).collect()
});

pub(super) fn with_oid(oid: i64) -> Option<&'static Routine> {
    ROUTINES.iter().find(|routine| routine.oid == oid)
}

impl Routine {
    pub fn argument_list(&self, separator: &str) -> String {
        self.arguments.iter().filter_map(|&oid| types::formatted(oid.into(), None)).join(separator)
    }
}

fn type_oid(ty: Type) -> u32 {
    let pseudo_type = match ty {
        Type::Array => "anyarray",
        Type::Element => "anyelement",
        Type::Record => "record",
        _ => "any",
    };
    ty.concrete().map(|ty| ty.oid()).or_else(|| types::oid_of_short_name(pseudo_type)).expect("it is in types.txt")
}
