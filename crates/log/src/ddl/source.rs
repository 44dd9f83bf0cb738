//! The life of a [source](DatabaseSource): what a superuser says of it, and what its task reports.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{RoleId, denied};
use silt_core::catalog::{
    Catalog, ClusterTask, ClusterTaskEdit, DatabaseSource, Edit, FirstCopy, SourceEdit, SourceOrigin, SourceState,
};
use silt_core::error::SqlState;
use silt_core::{ClusterTaskId, Error, RelationName, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceDdl {
    /// The same transaction has created the tables, one for each of the origin's.
    Create {
        name: String,
        origin: Arc<SourceOrigin>,
        tables: Vec<RelationName>,
    },
    /// With `force`, nothing is removed from the origin, and a source that is still being dropped is forgotten too.
    Drop {
        name: String,
        if_exists: bool,
        force: bool,
    },
    Copied {
        task: ClusterTaskId,
        copy: FirstCopy,
    },
    Report {
        task: ClusterTaskId,
        error: Option<String>,
        has_failed: bool,
    },
    /// The task of a dropped source has cleaned up.
    Forget {
        task: ClusterTaskId,
    },
}

impl SourceDdl {
    pub const TASK_KIND: &str = "source";

    pub fn authorize(catalog: &Catalog, role: RoleId) -> Result<()> {
        if catalog.access.is_superuser(role) { Ok(()) } else { Err(denied("only a superuser may manage sources")) }
    }

    pub fn check_free(catalog: &Catalog, name: &str) -> Result<()> {
        match Self::named(catalog, name, false).next() {
            Some(_) => Err(Error::invalid(SqlState::DUPLICATE_OBJECT, format!("source \"{name}\" already exists"))),
            None => Ok(()),
        }
    }

    pub fn named<'a>(
        catalog: &'a Catalog,
        name: &'a str,
        even_dropping: bool,
    ) -> impl Iterator<Item = &'a DatabaseSource> {
        let sources = catalog.sources.by_task.values().map(|source| &**source);
        sources.filter(move |source| source.name == name && (even_dropping || source.state != SourceState::Dropping))
    }

    pub(super) fn edits(&self, catalog: &Catalog) -> Result<Vec<Edit>> {
        let put = |source| Edit::Source(SourceEdit::Put(Arc::new(source)));
        let of = |task| {
            let source = catalog.sources.by_task.get(task).map(|source| DatabaseSource::clone(source));
            source.ok_or_else(|| Error::retry("the source has been dropped"))
        };
        Ok(match self {
            Self::Create { name, origin, tables } => {
                Self::check_free(catalog, name)?;
                let tables = tables.iter().map(|name| Ok(super::table(catalog, name)?.id));
                let source = DatabaseSource {
                    task: catalog.tasks.next_id,
                    name: name.clone(),
                    origin: origin.clone(),
                    tables: tables.collect::<Result<_>>()?,
                    copy: None,
                    state: SourceState::Running,
                    error: None,
                };
                vec![Edit::Task(catalog.tasks.create(Self::TASK_KIND)?), put(source)]
            }
            Self::Drop { name, if_exists, force } => {
                let mut edits = Vec::new();
                for source in Self::named(catalog, name, *force) {
                    let state = SourceState::Dropping;
                    let dropping = DatabaseSource { tables: Vec::new(), state, error: None, ..source.clone() };
                    edits.push(if *force { Edit::Source(SourceEdit::Remove(source.task)) } else { put(dropping) });
                    // A new generation shuts out the present run. The next one finds what is left to do.
                    edits.extend(catalog.tasks.by_id.get(&source.task).map(|task| {
                        let next = ClusterTask { generation: task.generation + 1, ..ClusterTask::clone(task) };
                        Edit::Task(ClusterTaskEdit::Put(Arc::new(next)))
                    }));
                }
                if edits.is_empty() && !if_exists {
                    return Err(Error::invalid(
                        SqlState::UNDEFINED_OBJECT,
                        format!("source \"{name}\" does not exist"),
                    ));
                }
                edits
            }
            Self::Copied { task, copy } => {
                vec![put(DatabaseSource { copy: Some(copy.clone()), error: None, ..of(task)? })]
            }
            Self::Report { task, error, has_failed } => {
                let source = of(task)?;
                let state = if *has_failed { SourceState::Failed } else { source.state };
                vec![put(DatabaseSource { error: error.clone(), state, ..source })]
            }
            Self::Forget { task } => vec![Edit::Source(SourceEdit::Remove(of(task)?.task))],
        })
    }
}
