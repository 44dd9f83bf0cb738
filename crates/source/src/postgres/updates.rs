//! Tells whether a row of PostgreSQL's catalog has been updated, and how often. Its `xmin` gives only the last writer.
//!
//! A slot keeps the old versions of the catalog's rows for as long as it may have to decode a change by them. No query can read those,
//! but `currtid2` leads from the place of any version to that of the latest. So trying every place counts them:
//!
//! ```text
//! place      (0,1)   (0,2)   (0,3)     (0,4)
//! label      old     done    shipped   done       (0,2) is invisible
//! leads to   (0,1)   (0,3)   (0,3)     (0,4)      so `shipped` has had another name
//! ```

use std::collections::BTreeSet;

use silt_core::Result;
use silt_core::catalog::OriginTable;

use super::connection::OriginConnection;
use super::slot::SENDS_EVERYTHING;

/// A query that has a row's `ctid` once for each of its old versions. A version takes at least 28 bytes of its page.
fn updated_rows(catalog: &str) -> String {
    format!(
        "SELECT latest FROM CAST(current_setting('block_size') AS int) AS page_bytes,
            generate_series(0, pg_relation_size('{catalog}') / page_bytes - 1) AS page, generate_series(1, page_bytes / 28) AS item,
            CAST(format('(%s,%s)', page, item) AS tid) AS place, currtid2('{catalog}', place) AS latest
        WHERE latest <> place"
    )
}

/// Whether a label that is new to the table may have had another name in a change that the source's slots can send.
pub(crate) async fn has_renamed_new_label(
    origin: &mut OriginConnection,
    publication: &str,
    known: &OriginTable,
    now: &OriginTable,
) -> Result<bool> {
    if known.labels == now.labels {
        return Ok(false);
    }
    let oid_of = |label: &String| label.split_once(' ')?.1.split_once('=')?.0.parse::<u32>().ok();
    let known = BTreeSet::from_iter(&known.labels);
    let kept = BTreeSet::from_iter(now.labels.iter().filter(|label| known.contains(label)).filter_map(oid_of));
    let new = now.labels.iter().filter_map(oid_of).filter(|oid| !kept.contains(oid));
    let oids = Vec::from_iter(new.map(|oid| oid.to_string())).join(",");
    if oids.is_empty() {
        return Ok(false);
    }
    // A new column's enum may have been renamed long ago, and not have been vacuumed since.
    let sql = format!(
        "SELECT FROM pg_enum WHERE oid = ANY ('{{{oids}}}'::oid[]) AND ctid = ANY (ARRAY({})) AND (age(xmin) > (
            SELECT max(age(catalog_xmin)) FROM pg_replication_slots WHERE starts_with(slot_name, '{publication}_'))) IS NOT TRUE",
        updated_rows("pg_enum")
    );
    Ok(!origin.query::<0>(&sql).await?.is_empty())
}

/// Whether the publication may have left out some of the table's changes in between. It has not if its own row has had one update
/// and still sends everything, as after `OWNER TO`.
///
/// The count reaches back to a version that a look has seen, since a look precedes each release of the slot.
pub(crate) async fn may_have_lapsed(
    origin: &mut OriginConnection,
    known: &OriginTable,
    now: &OriginTable,
) -> Result<bool> {
    let [old, new] = [known, now].map(|table| Vec::from_iter(table.publication_version.split(' ')));
    let (oid, writer) = match (&old[..], &new[..]) {
        _ if old == new => return Ok(false),
        ([old_oid, _, old_entry], [oid, writer, entry]) if (old_oid, old_entry) == (oid, entry) => (oid, writer),
        _ => return Ok(true),
    };
    let sql = format!(
        "SELECT FROM pg_publication WHERE oid = {oid} AND xmin = '{writer}' AND {SENDS_EVERYTHING}
            AND cardinality(array_positions(ARRAY({}), ctid)) = 1",
        updated_rows("pg_publication")
    );
    Ok(origin.query::<0>(&sql).await?.is_empty())
}
