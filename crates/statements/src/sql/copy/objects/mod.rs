//! `COPY` from and to object storage.
//!
//! A `COPY … FROM 's3://…'` is a [load](silt_fold::load). Its coordinator lists the objects once, divides them into
//! **sections**, and has the query nodes decode those into changes. What becomes of the changes depends on the table:
//!
//! - If it has no rows and no markers, they are written straight into base files, and the transaction commits those.
//!   With the option `APPEND` they are whatever it has, but their keys must be new.
//! - Otherwise the coordinator reads them back in order into the transaction's write set, like any other upserts.
//!
//! Either way the table ends up as if the objects had been upserted in order of name and then of row, in one commit.
//!
//! | module | what it holds |
//! |---|---|
//! | `load` | The statement, on its coordinator. |
//! | `read` | The task that decodes some sections. |
//! | `sections` | How objects are divided into sections. |
//! | `lines` | The task that counts the lines of a large text object. |
//! | `row_groups` | How a section of Parquet becomes changes. |
//! | `export`, `uploads` | `COPY … TO`: how its objects are encoded, and how they are named, stored and cleaned up. |
//! | `access` | Who may use which location. |

mod access;
mod export;
mod lines;
mod load;
mod read;
mod row_groups;
mod sections;
mod uploads;

use std::sync::Arc;

use silt_host::rpc::Routes;
use silt_txn::resources::Resources;

pub use self::export::Export;
pub(crate) use self::load::load;

pub(crate) fn serve_loads(resources: &Arc<Resources>, routes: &mut Routes) {
    routes.on(resources, lines::count_lines);
    routes.on(resources, read::read_sections);
}

#[cfg(test)]
mod formats {
    use silt_formats::Record;

    #[test]
    fn load_messages() {
        Record::sent("copy").request::<super::lines::CountLines>().request::<super::read::ReadSections>().check();
    }
}
