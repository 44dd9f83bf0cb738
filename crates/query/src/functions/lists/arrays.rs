//! Arrays and JSON.

use super::List;
use crate::functions::json;
use crate::functions::signature::Type::*;

pub(super) fn list(list: &mut List) {
    list.type_names(&["json", "jsonb"]);
    // One array is cast to another if its elements can be.
    list.casts(&[Text], &[Array, Json, Jsonb]);
    list.casts(&[Array, Json, Jsonb], &[Text]);

    list.operator("= <> < <= > >= @> <@").native(&[Array], &[Array]);
    list.operator("||").native(&[Array], &[Array, Element]).native(&[Element], &[Array]);
    list.operator("-> ->>").native(&[Jsonb], &[Text, Int4]);

    list.postgres("array_append array_prepend array_cat array_dims array_ndims array_length cardinality");
    list.postgres("array_position array_positions array_remove array_replace array_to_string string_to_array");
    list.postgres("array unnest").planned();
    list.extension("array_sort", "The array with its elements in order.");
    list.extension("array_distinct", "The array without repeated elements.");
    list.extension("array_repeat", "An array of one value, so many times.");
    list.internal("make_array array_element array_slice array_concat array_has array_has_all array_has_any");
    list.internal("array_min array_max array_remove_all array_replace_all json jsonb");
    list.internal("json_member json_member_text").scalars(json::all());
    list.refused(
        "any_match array_add array_any_match array_any_value array_avg array_compact array_contains array_distance
         array_empty array_except array_extract array_filter array_first array_indexof array_intersect array_join
         array_normalize array_pop_back array_pop_front array_product array_push_back array_push_front array_remove_n
         array_replace_n array_resize array_reverse array_scale array_subtract array_sum array_transform array_union
         arrays_overlap arrays_zip cosine_distance dot_product empty flatten inner_product make_list string_to_list",
    );
    list.refused(
        "list_add list_any_match list_any_value list_append list_avg list_cat list_compact list_concat list_contains
         list_dims list_distance list_distinct list_element list_empty list_except list_extract list_filter list_first
         list_has list_has_all list_has_any list_indexof list_intersect list_join list_length list_max list_ndims
         list_normalize list_pop_back list_pop_front list_position list_positions list_prepend list_product
         list_push_back list_push_front list_remove list_remove_all list_remove_n list_repeat list_replace
         list_replace_all list_replace_n list_resize list_reverse list_scale list_slice list_sort list_subtract list_sum
         list_to_string list_transform list_union list_zip",
    );
    list.refused("map map_entries map_extract map_keys map_values element_at");
}
