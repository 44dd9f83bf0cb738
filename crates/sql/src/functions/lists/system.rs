//! What belongs to no one type: conditionals, rows, series, the session and the catalogs.

use super::List;
use crate::functions::signature::Type::*;
use crate::functions::{casts, limits};

pub(super) fn list(list: &mut List) {
    list.type_names(&["oid", "regclass", "regtype", "regproc", "regnamespace", "regrole"]);
    list.casts(&[Record], &[Text]);
    list.operator("= <> < <= > >=").native(&[Record], &[Record]);

    list.postgres("coalesce nullif greatest least row pg_typeof version");
    list.postgres("current_user session_user user current_role current_database current_catalog current_schema")
        .planned();
    list.postgres("current_setting pg_backend_pid pg_is_in_recovery pg_encoding_to_char pg_size_pretty format_type")
        .planned();
    list.postgres(
        "pg_table_is_visible pg_type_is_visible pg_function_is_visible has_table_privilege has_schema_privilege
         has_database_privilege has_column_privilege has_any_column_privilege pg_has_role obj_description
         col_description shobj_description pg_get_partkeydef pg_get_serial_sequence pg_get_userbyid pg_get_expr
         pg_get_constraintdef pg_get_indexdef pg_get_viewdef pg_table_size pg_relation_size pg_total_relation_size
         to_regclass to_regtype current_schemas pg_my_temp_schema pg_is_other_temp_schema",
    )
    .planned();
    list.extension("ifnull nvl", "`coalesce` of two values.");
    list.extension("range", "Like `generate_series`, without its last value.");
    list.internal("regclass regtype").planned();
    list.internal("pg_cast named_cast typed_case numeric").scalars(casts::all());
    list.internal("within_memory room_to_repeat only_row").scalars(limits::all());
    list.internal("struct named_struct get_field");
    list.refused("arrow_cast arrow_try_cast arrow_field arrow_metadata arrow_typeof cast_to_type try_cast_to_type");
    list.refused("with_metadata file_row_index input_file_name union_extract union_tag nvl2");
}
