//! Arrays.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;

use super::List;
use crate::functions::arrays::{self, by_dimensions, by_length};
use crate::functions::overloads::{Argument, Returns};
use crate::functions::rowwise::TEXT_ARRAY;
use crate::functions::signature::Type::*;
use crate::functions::text::int;
use crate::functions::{array_order, json};

type Test = fn(Ordering) -> bool;

const COMPARISONS: [(&str, Test); 6] = [
    ("=", Ordering::is_eq),
    ("<>", Ordering::is_ne),
    ("<", Ordering::is_lt),
    ("<=", Ordering::is_le),
    (">", Ordering::is_gt),
    (">=", Ordering::is_ge),
];

pub(super) fn list(list: &mut List) {
    // One array is cast to another if its elements can be.
    list.casts(&[Text], &[Array]);
    list.casts(&[Array], &[Text]);
    operators(list);
    functions(list);
    datafusion_functions(list);
}

fn operators(list: &mut List) {
    list.operator("= <>").native(&[Array], &[Array]);
    for (name, holds) in COMPARISONS.into_iter().skip(2) {
        list.operator(name).kernel(&[Array, Array], Bool, move |call| arrays::compare(call, holds));
    }
    list.operator("@>").kernel(&[Array, Array], Bool, |call| arrays::shares(call, 1, true));
    list.operator("<@").kernel(&[Array, Array], Bool, |call| arrays::shares(call, 0, true));
    list.operator("&&").kernel(&[Array, Array], Bool, |call| arrays::shares(call, 0, false));
    // Those with `Text` are there to win against the `||` that joins text to anything.
    list.operator("||")
        .kernel(&[Array, Array], Array, arrays::concatenate)
        .kernel(&[Array, Element], Array, arrays::append)
        .kernel(&[TextArray, Text], TEXT_ARRAY, arrays::append)
        .kernel(&[Element, Array], Array, arrays::prepend)
        .kernel(&[Text, TextArray], TEXT_ARRAY, arrays::prepend);

    // `syntax/src/dialect/containers.rs` respells syntax as these.
    list.internal("array_subscript")
        .kernel(&[Array, Subscript, More], Returns::computed(Element, innermost), arrays::element)
        .kernel(&[Jsonb, Any, More], Jsonb, json::subscript);
    list.internal("or_empty_array").kernel(&[Array], Array, arrays::or_empty);
    list.internal("cut_elements").kernel(&[TextArray, Int4, Bool], TEXT_ARRAY, arrays::cut_elements);
    list.internal("round_elements").kernel(&[Array, Int4], Array, arrays::round_elements);
    list.internal("ordinals").scalars([Arc::clone(&arrays::ORDINALS)]);
    list.internal("array_part").kernel(&[Array, Subscript, Subscript], Array, arrays::slice);
    let flat = Returns::computed(Array, |arguments| DataType::new_list(innermost(arguments), true));
    list.internal("array_flatten").kernel(&[Array], flat, arrays::flatten);
    list.internal("compare_with_any").kernel(&[Element, Array, Text], Bool, |call| {
        let names = call.array(2)?;
        let name = names.as_string_view().iter().flatten().next().unwrap_or("=");
        let (_, holds) = COMPARISONS.into_iter().find(|(known, _)| *known == name).expect("the planner names one");
        arrays::compare_with_any(call, holds)
    });
    list.internal("array_key array_with_one_zero greatest_array least_array nullif_array").scalars(array_order::all());
    list.internal("rectangular").scalars([Arc::clone(&arrays::RECTANGULAR)]);
}

/// The type of the first argument's elements, however many dimensions it has.
fn innermost(arguments: &[Argument<'_>]) -> DataType {
    let mut ty = &arguments[0].ty;
    while let DataType::List(element) = ty {
        ty = element.data_type();
    }
    ty.clone()
}

fn functions(list: &mut List) {
    list.postgres("array unnest _pg_expandarray").planned();
    list.postgres("array_append").kernel(&[Array, Element], Array, arrays::append);
    list.postgres("array_prepend").kernel(&[Element, Array], Array, arrays::prepend);
    list.postgres("array_cat").kernel(&[Array, Array], Array, arrays::concatenate);
    list.postgres("array_remove").kernel(&[Array, Element], Array, arrays::replace);
    list.postgres("array_replace").kernel(&[Array, Element, Element], Array, arrays::replace);
    list.postgres("array_position").kernels(&[Array, Element], &[Int4], Int4, arrays::position);
    let subscripts = Returns::computed(Int4, |_| DataType::new_list(DataType::Int32, true));
    list.postgres("array_positions").kernel(&[Array, Element], subscripts, arrays::positions);
    list.postgres("generate_subscripts").kernels(&[Array, Int4], &[Bool], subscripts, arrays::subscripts);
    list.internal("element_numbers").kernel(&[Array], subscripts, arrays::element_numbers);
    list.postgres("array_to_string").kernels(&[Array, Text], &[Text], Text, arrays::join);

    list.postgres("array_length array_upper").kernel(&[Array, Int4], Int4, |call| by_length(call, |length| length));
    list.postgres("array_lower").kernel(&[Array, Int4], Int4, |call| by_length(call, |_| 1));
    list.postgres("cardinality").kernel(&[Array], Int4, |call| {
        by_dimensions(call, |lengths| int(if lengths.is_empty() { 0 } else { lengths.iter().product() }))
    });
    list.postgres("array_ndims").kernel(&[Array], Int4, |call| {
        by_dimensions(call, |lengths| (!lengths.is_empty()).then(|| int(lengths.len())).transpose())
    });
    list.postgres("array_dims").kernel(&[Array], Text, |call| {
        by_dimensions(call, |lengths| {
            Ok((!lengths.is_empty()).then(|| lengths.iter().map(|length| format!("[1:{length}]")).join("")))
        })
    });
}

fn datafusion_functions(list: &mut List) {
    list.extension("array_sort", "The array with its elements in order.");
    list.extension("array_distinct", "The array without repeated elements.");
    list.extension("array_repeat", "An array of one value, so many times.");
    list.internal("make_array array_element array_slice array_concat array_has array_has_all array_has_any");
    list.internal("array_min array_max array_remove_all array_replace_all");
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
