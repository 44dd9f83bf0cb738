//! `JSON` and `JSONB`. A signature here also tells `planner/typing/text_types.rs` which arguments and results are JSON.

use datafusion::arrow::array::ArrayRef;
use silt_core::Result;

use super::List;
use crate::functions::Call;
use crate::functions::json::{self, PathEdit, build, text_of};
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
    reading(list);
    changing(list);
    building(list);
}

fn reading(list: &mut List) {
    list.operator("->").kernel(&[Jsonb, Text], Jsonb, |call| call.map2(json::member)).kernel(
        &[Jsonb, Int4],
        Jsonb,
        |call| call.map2(json::element),
    );
    list.operator("->>")
        .kernel(&[Jsonb, Text], Text, |call| call.map2(|object, name| text_of(json::member(object, name)?)))
        .kernel(&[Jsonb, Int4], Text, |call| call.map2(|array, index| text_of(json::element(array, index)?)));
    list.operator("#>").kernel(&[Jsonb, TextArray], Jsonb, |call| call.map2(json::at_path));
    list.operator("#>>")
        .kernel(&[Jsonb, TextArray], Text, |call| call.map2(|value, path| text_of(json::at_path(value, path)?)));
    list.operator("@>").kernel(&[Jsonb, Jsonb], Bool, |call| call.map2(json::contains));
    list.operator("<@").kernel(&[Jsonb, Jsonb], Bool, |call| call.map2(|inner, outer| json::contains(outer, inner)));
    list.operator("?").kernel(&[Jsonb, Text], Bool, |call| call.map2(json::has_key));
    list.operator("?&")
        .kernel(&[Jsonb, TextArray], Bool, |call| call.map2(|value, keys| json::has_keys(value, keys, true)));
    list.operator("?|")
        .kernel(&[Jsonb, TextArray], Bool, |call| call.map2(|value, keys| json::has_keys(value, keys, false)));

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
    list.postgres("jsonb_object_keys").kernel(&[Jsonb], TEXT_ARRAY, |call| call.map1(json::keys));
}

fn changing(list: &mut List) {
    list.postgres("jsonb_concat").kernel(&[Jsonb, Jsonb], Jsonb, |call| call.map2(json::concatenate));
    list.operator("-")
        .kernel(&[Jsonb, Text], Jsonb, |call| call.map2(|value, key| json::without_keys(value, vec![Some(key)])))
        .kernel(&[Jsonb, TextArray], Jsonb, |call| call.map2(json::without_keys))
        .kernel(&[Jsonb, Int4], Jsonb, |call| call.map2(json::without_element));
    list.operator("#-").kernel(&[Jsonb, TextArray], Jsonb, |call| {
        call.map_arguments(|row| json::edit(row.text(0), &row.text_array(1), PathEdit::Delete))
    });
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
    list.postgres("json_agg jsonb_agg").planned();
    list.internal("json_from_collected").kernel(&[Any], Json, build::from_collected);
}
