//! `JSON` and `JSONB`. A signature here also tells `planner/typing/text_types.rs` which arguments and results are JSON.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use silt_core::Result;

use super::List;
use crate::functions::Call;
use crate::functions::json::{self, PathEdit, build, members, order, text_of};
use crate::functions::overloads::Returns;
use crate::functions::rowwise::{TEXT_ARRAY, text_array_type};
use crate::functions::signature::Type::*;

type JsonKernel = fn(&Call) -> Result<ArrayRef>;

pub(super) fn list(list: &mut List) {
    list.type_names(&["json", "jsonb"]);
    list.casts(&[Text], &[Json, Jsonb]);
    list.casts(&[Json, Jsonb], &[Text]);
    list.internal("json jsonb");
    list.internal("jsonb_of_type").kernel(&[Text, Text], Text, |call| call.map2(json::require_type));
    list.internal("jsonb_key jsonb_row_key nullif_row sort_rows").scalars(
        [&order::JSONB_KEY, &order::JSONB_ROW_KEY, &order::NULLIF_ROW, &order::SORT_ROWS].map(|it| Arc::clone(it)),
    );
    list.internal("mark_jsonb").scalars([json::marked::MARK_JSONB.clone()]);
    list.internal("mode_of_rows replace_rows").scalars([order::MODE_OF_ROWS.clone(), order::REPLACE_ROWS.clone()]);
    list.internal("json_of_distinct_rows").scalars([order::JSON_OF_DISTINCT_ROWS.clone()]);
    list.internal("sort_by_keys").kernel(&[Array, Text, Text, Text], Array, order::sort);
    list.internal("sort_nested").kernel(&[Array, Text, Text, Text], Array, order::sort_nested);
    list.internal("jsonb_nullif")
        .kernel(&[Jsonb, Jsonb], Jsonb, |call| call.map_arguments_if_first(order::null_if_equal));
    reading(list);
    rows(list);
    changing(list);
    building(list);
}

fn reading(list: &mut List) {
    list.operator("->").kernel(&[Jsonb, Text], Jsonb, |call| call.map2(json::member)).kernel(
        &[Jsonb, Int4],
        Jsonb,
        |call| call.map2(json::jsonb_element),
    );
    list.operator("->>")
        .kernel(&[Jsonb, Text], Text, |call| call.map2(|object, name| text_of(json::member(object, name)?)))
        .kernel(&[Jsonb, Int4], Text, |call| call.map2(|array, index| text_of(json::jsonb_element(array, index)?)));
    list.postgres("json_array_element").kernel(&[Json, Int4], Json, |call| call.map2(json::element));
    list.postgres("json_array_element_text")
        .kernel(&[Json, Int4], Text, |call| call.map2(|array, index| text_of(json::element(array, index)?)));
    list.operator("#>").kernel(&[Jsonb, TextArray], Jsonb, |call| call.map2(json::at_path));
    list.operator("#>>")
        .kernel(&[Jsonb, TextArray], Text, |call| call.map2(|value, path| text_of(json::at_path(value, path)?)));
    let tests: [(_, _, _, JsonKernel); 5] = [
        ("@>", "jsonb_contains", Jsonb, |call| call.map2(json::contains)),
        ("<@", "jsonb_contained", Jsonb, |call| call.map2(|inner, outer| json::contains(outer, inner))),
        ("?", "jsonb_exists", Text, |call| call.map2(json::has_key)),
        ("?&", "jsonb_exists_all", TextArray, |call| call.map2(|value, keys| json::has_keys(value, keys, true))),
        ("?|", "jsonb_exists_any", TextArray, |call| call.map2(|value, keys| json::has_keys(value, keys, false))),
    ];
    for (operator, function, operand, body) in tests {
        list.postgres(function).kernel(&[Jsonb, operand], Bool, body);
        list.operator_for(operator, function);
    }

    // Each function is listed twice, and the first name takes `JSON`.
    let mut both = |names: [&'static str; 2], more: &[_], returns: fn(_) -> Returns, body: JsonKernel| {
        for (name, ty) in names.into_iter().zip([Json, Jsonb]) {
            list.postgres(name).kernel(&[&[ty], more].concat(), returns(ty), body);
        }
    };
    both(["json_typeof", "jsonb_typeof"], &[], |_| Text.into(), |call| call.map1(json::type_name));
    both(["json_array_length", "jsonb_array_length"], &[], |_| Int4.into(), |call| call.map1(json::array_length));
    both(["json_extract_path", "jsonb_extract_path"], &[Text, More], Returns::from, |call| {
        call.map_arguments(json::at_steps)
    });
    both(
        ["json_extract_path_text", "jsonb_extract_path_text"],
        &[Text, More],
        |_| Text.into(),
        |call| call.map_arguments(|row| text_of(json::at_steps(row)?)),
    );
    both(
        ["json_array_elements", "jsonb_array_elements"],
        &[],
        |ty| Returns::computed(ty, text_array_type),
        |call| call.map1(json::elements),
    );
    both(
        ["json_array_elements_text", "jsonb_array_elements_text"],
        &[],
        |_| TEXT_ARRAY,
        |call| call.map1(json::elements_as_text),
    );
    both(["json_object_keys", "jsonb_object_keys"], &[], |_| TEXT_ARRAY, |call| call.map1(members::names));
    list.postgres("jsonb_pretty").kernel(&[Jsonb], Text, |call| call.map1(|json| members::pretty(json, 0)));
}

/// `syntax/src/dialect/set_returning.rs` respells the functions that return rows as the internal ones here.
fn rows(list: &mut List) {
    list.postgres("json_each json_each_text jsonb_each jsonb_each_text").planned();
    list.postgres("json_to_record json_to_recordset jsonb_to_record jsonb_to_recordset").planned();
    for (ty, values, texts, object) in [
        (Json, "json_values", "json_values_text", "json_require_object"),
        (Jsonb, "jsonb_values", "jsonb_values_text", "jsonb_require_object"),
    ] {
        list.internal(values).kernel(&[ty], Returns::computed(ty, text_array_type), |call| call.map1(members::values));
        list.internal(texts).kernel(&[ty], TEXT_ARRAY, |call| call.map1(members::values_as_text));
        list.internal(object).kernel(&[ty], ty, |call| call.map1(members::require_object));
    }
}

fn changing(list: &mut List) {
    list.postgres("jsonb_concat").kernel(&[Jsonb, Jsonb], Jsonb, |call| call.map2(json::concatenate));
    list.postgres("jsonb_delete")
        .kernel(&[Jsonb, Text], Jsonb, |call| call.map2(|value, key| json::without_keys(value, vec![Some(key)])))
        .kernel(&[Jsonb, TextArray], Jsonb, |call| call.map2(json::without_keys))
        .kernel(&[Jsonb, Int4], Jsonb, |call| call.map2(json::without_element));
    list.operator_for("-", "jsonb_delete");
    list.postgres("jsonb_delete_path").kernel(&[Jsonb, TextArray], Jsonb, |call| {
        call.map_arguments(|row| json::edit(row.text(0), &row.text_array(1), PathEdit::Delete))
    });
    list.operator_for("#-", "jsonb_delete_path");
    list.postgres("jsonb_set").kernels(&[Jsonb, TextArray, Jsonb], &[Bool], Jsonb, |call| {
        call.map_arguments(|row| {
            let edit = PathEdit::Set { value: row.text(2), creates: row.optional_bool(3).unwrap_or(true) };
            json::edit(row.text(0), &row.text_array(1), edit)
        })
    });
    list.postgres("jsonb_insert").kernels(&[Jsonb, TextArray, Jsonb], &[Bool], Jsonb, |call| {
        call.map_arguments(|row| {
            let edit = PathEdit::Insert { value: row.text(2), is_after: row.optional_bool(3).unwrap_or(false) };
            json::edit(row.text(0), &row.text_array(1), edit)
        })
    });
    list.postgres("json_strip_nulls").kernel(&[Json], Json, |call| call.map1(|json| members::without_nulls(json, 0)));
    list.postgres("jsonb_strip_nulls").kernel(&[Jsonb], Jsonb, |call| call.map1(json::without_nulls));
}

fn building(list: &mut List) {
    list.postgres("to_json").kernel(&[Any], Json, build::to_json);
    list.postgres("to_jsonb").kernel(&[Any], Jsonb, |call| build::as_jsonb(build::to_json(call)));
    let builders: [(_, _, JsonKernel); 2] = [
        ("json_build_array", "jsonb_build_array", build::array),
        ("json_build_object", "jsonb_build_object", build::object),
    ];
    for (of_json, of_jsonb, body) in builders {
        let normalised = move |call: &Call| build::as_jsonb(body(call));
        list.postgres(of_json).kernel(&[], Json, body).kernel(&[Any, More], Json, body);
        list.postgres(of_jsonb).kernel(&[], Jsonb, normalised).kernel(&[Any, More], Jsonb, normalised);
    }
    list.postgres("row_to_json").kernel(&[Any], Json, build::row_to_json);
    list.postgres("array_to_json").kernel(&[Any], Json, build::to_json);
    list.internal("json_of_row").kernel(&[Any, More], Json, build::row);
    list.postgres("json_object").kernel(&[TextArray], Json, |call| call.map1(members::object_of_pairs)).kernel(
        &[TextArray, TextArray],
        Json,
        |call| call.map2(members::object_of),
    );
    list.postgres("jsonb_object")
        .kernel(&[TextArray], Jsonb, |call| build::as_jsonb(call.map1(members::object_of_pairs)))
        .kernel(&[TextArray, TextArray], Jsonb, |call| build::as_jsonb(call.map2(members::object_of)));
    list.postgres("json_agg jsonb_agg json_object_agg jsonb_object_agg").planned();
    list.internal("json_from_collected").kernel(&[Any], Json, |call| build::from_collected(call, false));
    list.internal("json_from_collected_rows").kernel(&[Any], Json, |call| build::from_collected(call, true));
    list.internal("json_from_members").kernel(&[TextArray], Json, |call| call.map1(members::merged));
}
