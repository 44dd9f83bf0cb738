//! What belongs to no one type: conditionals, rows, series, the session and the catalogs.

use super::List;
use crate::functions::signature::Type::*;
use crate::functions::{casts, limits, misplaced_signal, records};

pub(super) fn list(list: &mut List) {
    list.type_names(&["oid", "regclass", "regtype", "regproc", "regprocedure", "regnamespace", "regrole"]);
    list.type_names(&["regcollation", "regconfig", "regdictionary", "regoper", "regoperator"]);
    list.type_names(&["aclitem", "sql_identifier", "character_data", "yes_or_no", "cardinal_number"]);
    list.casts(&[Record], &[Text]);
    list.operator("= <> < <= > >=").native(&[Record], &[Record]);

    list.postgres("coalesce nullif greatest least row pg_typeof version");
    list.postgres("num_nonnulls").kernel(&[Any, More], Int4, |call| records::count_values(call, true));
    list.postgres("num_nulls").kernel(&[Any, More], Int4, |call| records::count_values(call, false));
    list.postgres("current_user session_user user current_role current_database current_catalog current_schema")
        .planned();
    list.postgres("current_setting pg_backend_pid pg_is_in_recovery pg_encoding_to_char pg_size_pretty format_type")
        .planned();
    list.postgres(
        "pg_table_is_visible pg_type_is_visible pg_function_is_visible has_table_privilege has_schema_privilege
         has_database_privilege has_column_privilege has_any_column_privilege pg_has_role obj_description
         col_description shobj_description pg_get_partkeydef pg_get_serial_sequence pg_get_userbyid pg_get_expr
         pg_get_constraintdef pg_get_indexdef pg_get_viewdef pg_table_size pg_relation_size pg_total_relation_size
         to_regclass to_regtype current_schemas pg_my_temp_schema pg_is_other_temp_schema row_security_active",
    )
    .planned();
    list.postgres(
        "set_config pg_advisory_unlock_all pg_client_encoding getdatabaseencoding acldefault aclexplode pg_get_keywords
         pg_options_to_table pg_database_size pg_indexes_size pg_tablespace_size pg_tablespace_location
         pg_collation_is_visible pg_conversion_is_visible pg_opclass_is_visible pg_operator_is_visible
         pg_opfamily_is_visible pg_statistics_obj_is_visible pg_ts_config_is_visible has_function_privilege
         has_sequence_privilege has_type_privilege pg_relation_is_publishable pg_get_function_arguments
         pg_get_function_identity_arguments pg_get_function_result pg_get_function_sqlbody pg_get_ruledef pg_get_triggerdef
         pg_get_partition_constraintdef pg_get_statisticsobjdef pg_get_statisticsobjdef_columns to_regnamespace to_regproc
         to_regprocedure to_regrole pg_char_to_encoding",
    )
    .planned();
    // A session takes these calls out of its queries, and makes them itself.
    list.postgres("pg_cancel_backend").kernel(&[Int4], Bool, |_| Err(misplaced_signal()));
    list.postgres("pg_terminate_backend").kernel(&[Int4], Bool, |_| Err(misplaced_signal())).kernel(
        &[Int4, Int8],
        Bool,
        |_| Err(misplaced_signal()),
    );
    list.extension("ifnull nvl", "`coalesce` of two values.");
    list.extension("range", "Like `generate_series`, without its last value.");
    list.internal(
        "regclass regcollation regconfig regdictionary regnamespace regoper regoperator regproc regprocedure regrole regtype
         oid_name cut_unknown_name",
    )
    .planned();
    list.internal("pg_cast named_cast typed_case is_between numeric").scalars(casts::all());
    list.internal("within_memory room_to_repeat join_texts only_row raise_error").scalars(limits::all());
    list.internal("struct named_struct get_field");
    list.refused("arrow_cast arrow_try_cast arrow_field arrow_metadata arrow_typeof cast_to_type try_cast_to_type");
    list.refused("with_metadata file_row_index input_file_name union_extract union_tag nvl2");
}
