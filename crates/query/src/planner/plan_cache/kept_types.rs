//! The [types of a statement's parameters](crate::planner::parameter_types), kept so that only its first run plans for them.

use std::sync::Arc;

use silt_core::catalog::Catalog;
use silt_exec::settings::QuerySettings;
use silt_sql::types::{Parameter, PgType};

use super::kept_plans::{Kept, KeptPlans};
use super::resolved::ResolvedNames;
use crate::planner::{ParameterTypes, Relations};

const MOST_STATEMENTS: usize = 1024;
/// What one name with its meaning takes, roughly.
const NAME_BYTES: usize = 256;

pub(crate) struct KeptTypes(KeptPlans<TypesKey, TypesEntry>);

/// All that the types depend on, but for the catalog.
#[derive(Clone, PartialEq, Eq, Hash)]
struct TypesKey {
    sql: String,
    declared: Vec<(Option<PgType>, bool)>,
    search_path: Arc<[String]>,
}

#[derive(Clone)]
struct TypesEntry {
    types: Arc<ParameterTypes>,
    names: Arc<ResolvedNames>,
    bytes: usize,
}

impl TypesKey {
    fn of(sql: &str, parameters: &[Parameter], settings: &QuerySettings) -> Self {
        Self {
            sql: sql.to_owned(),
            declared: parameters.iter().map(|it| (it.ty, it.is_foreign || it.is_regclass)).collect(),
            search_path: Arc::clone(&settings.search_path.listed),
        }
    }
}

impl Kept for TypesKey {
    fn held_bytes(&self) -> u64 {
        (self.sql.len() + size_of_val(&self.declared[..])) as u64
    }
}

impl Kept for TypesEntry {
    fn held_bytes(&self) -> u64 {
        self.bytes as u64
    }
}

impl KeptTypes {
    pub fn new(bytes: u64) -> Self {
        Self(KeptPlans::new(MOST_STATEMENTS, bytes))
    }

    /// A statement that names no relation may have no catalog.
    pub fn find(
        &self,
        sql: &str,
        parameters: &[Parameter],
        settings: &QuerySettings,
        catalog: Option<&Catalog>,
    ) -> Option<Arc<ParameterTypes>> {
        let kept = self.0.get(&TypesKey::of(sql, parameters, settings))?;
        catalog.is_none_or(|catalog| kept.names.hold_in(catalog, settings)).then_some(kept.types)
    }

    /// `relations` are those with which the types were found.
    pub fn keep(&self, sql: &str, parameters: &[Parameter], relations: &Relations<'_>, types: Arc<ParameterTypes>) {
        let (mut named, catalog) = (relations.named(), relations.catalog());
        // A write's stand-ins have the columns of its target, which is among the others.
        let is_stored = |name: &_| catalog.is_some_and(|catalog| catalog.names.contains_key(name));
        named.all.retain(is_stored);
        named.policies.clear();
        named.directly.retain(|_, meant| is_stored(meant));
        if let Some(names) = ResolvedNames::of(&named, catalog) {
            let bytes = size_of_val(&types.0[..]) + names.bytes_of_views() + (named.all.len() + 1) * NAME_BYTES;
            let entry = TypesEntry { types, names: Arc::new(names), bytes };
            self.0.insert(TypesKey::of(sql, parameters, relations.settings), entry);
        }
    }
}
