//! Text, `BYTEA` and `UUID`, with patterns and regular expressions.

use datafusion::common::ScalarValue;
use datafusion::functions::{crypto, string, unicode};
use datafusion::logical_expr::{Expr, Like, lit};

use super::{LISTS, List, ListEntry};
use crate::functions::rowwise::{Row, TEXT_ARRAY, TEXT_ARRAYS};
use crate::functions::signature::Type::{self, *};
use crate::functions::text::{self, encodings, format, int, like};
use crate::functions::{Call, bpchar, regex};

pub(super) fn list(list: &mut List) {
    list.type_names(&["text", "varchar", "character varying", "char", "character", "bpchar", "name", "bytea", "uuid"]);
    list.casts(&[Text], &[Bytea, Uuid]);
    list.casts(&[Bytea, Uuid], &[Text]);

    list.operator("= <> < <= > >=").native(&[Text], &[Text]).native(&[Bytea], &[Bytea]).native(&[Uuid], &[Uuid]);
    list.operator("||")
        .native(&[Text], &[Text, Any])
        .native(&[Any], &[Text])
        .kernel(&[Bytea, Bytea], Bytea, |call| call.map2(|left: &[u8], right: &[u8]| Ok([left, right].concat())));

    measuring(list);
    cutting(list);
    building(list);
    encoding(list);
    wildcards(list);
    regular_expressions(list);

    list.postgres("gen_random_uuid").planned();
    list.extension("contains", "Whether the first text has the second in it.");
    list.extension("ends_with", "Whether the first text ends with the second.");
    list.extension("levenshtein", "The edit distance between two texts.")
        .kernel(&[Text, Text], Int4, |call| call.map2(text::levenshtein));
    list.internal("uuid");
    list.internal("padded").kernel(&[Text, Int4], Text, text::pad_to_constant).kernel(
        &[Array, Int4],
        Array,
        text::pad_to_constant,
    );
    list.internal(
        "greatest_bpchar least_bpchar nullif_bpchar mode_of_bpchars replace_bpchars ranked_bpchar unranked_bpchar
         padded_fields unless_padded",
    )
    .scalars(bpchar::all());
    list.internal("sort_bpchars").kernel(&[Array, Text, Text, Text], Array, bpchar::sort);
    list.internal("cut_name").kernel(&[Text], Text, text::cut_names).kernel(&[Array], Array, text::cut_names);
    list.internal("one_byte")
        .kernel(&[Text], Text, |call| call.map1(text::first_byte))
        .kernel(&[Int4], Text, |call| call.map1(text::byte_numbered));
    list.internal("one_byte_each").kernel(&[Array], TEXT_ARRAY, text::one_byte_each);
    list.internal("byte_code").kernel(&[Text], Int4, |call| call.map1(text::byte_code));
    list.refused("digest find_in_set instr substr_index substring_index");
}

fn measuring(list: &mut List) {
    let byte_count = |call: &Call| call.map1(|bytes: &[u8]| int(bytes.len()));
    list.postgres("length").delegate(&[Text], Int4, unicode::character_length()).kernel(&[Bytea], Int4, byte_count);
    list.postgres("char_length character_length").delegate(&[Text], Int4, unicode::character_length());
    list.postgres("octet_length").delegate(&[Text], Int4, string::octet_length()).kernel(&[Bytea], Int4, byte_count);
    list.postgres("bit_length")
        .delegate(&[Text], Int4, string::bit_length())
        .kernel(&[Bytea], Int4, |call| call.map1(|bytes: &[u8]| int(bytes.len() * 8)));
    list.postgres("strpos").kernel(&[Text, Text], Int4, |call| call.map2(text::position));
    list.postgres("position").kernel(&[Text, Text], Int4, |call| call.map2(text::position)).kernel(
        &[Bytea, Bytea],
        Int4,
        |call| call.map2(text::position_in_bytes),
    );
    list.postgres("starts_with").delegate(&[Text, Text], Bool, string::starts_with());
    list.postgres("ascii").delegate(&[Text], Int4, string::ascii());
    list.postgres("get_byte").kernel(&[Bytea, Int4], Int4, |call| call.map2(text::get_byte));
}

fn cutting(list: &mut List) {
    fn by_position(entry: &mut ListEntry) -> &mut ListEntry {
        entry.kernels(&[Text, Int4], &[Int4], Text, |call| call.map_arguments(text::substring)).kernels(
            &[Bytea, Int4],
            &[Int4],
            Bytea,
            |call| call.map_arguments(text::substring_of_bytes),
        )
    }
    by_position(list.postgres("substr"));
    by_position(list.postgres("substring"))
        .kernel(&[Text, Text], Text, |call| call.map_arguments(regex::substring))
        .kernel(&[Text, Text, Text], Text, |call| call.map_arguments(regex::similar_substring));
    list.postgres("left").delegate(&[Text, Int4], Text, unicode::left());
    list.postgres("right").kernel(&[Text, Int4], Text, |call| call.map2(text::right));
    list.postgres("split_part").kernel(&[Text, Text, Int4], Text, |call| call.map3(text::split_part));
    list.postgres("string_to_array string_to_table").kernels(&[Text, Text], &[Text], TEXT_ARRAY, text::string_to_array);

    let trims = [
        ("btrim trim", string::btrim(), [true, true]),
        ("ltrim", string::ltrim(), [true, false]),
        ("rtrim", string::rtrim(), [false, true]),
    ];
    for (names, of_spaces, ends) in trims {
        list.postgres(names)
            .delegate(&[Text], Text, of_spaces)
            .kernel(&[Text, Text], Text, move |call| call.map2(|text, unwanted| Ok(text::trim(text, unwanted, ends))))
            .kernel(&[Bytea, Bytea], Bytea, move |call| {
                call.map2(|bytes, unwanted| Ok(text::trim_bytes(bytes, unwanted, ends)))
            });
    }
}

fn building(list: &mut List) {
    list.postgres("upper").kernel(&[Text], Text, text::upper);
    list.postgres("lower").kernel(&[Text], Text, text::lower);
    list.postgres("initcap").kernel(&[Text], Text, |call| call.map1(text::initcap));
    list.postgres("chr").kernel(&[Int4], Text, |call| call.map1(text::chr));
    list.postgres("replace").kernel(&[Text, Text, Text], Text, |call| call.map3(text::replace));
    list.postgres("translate").kernel(&[Text, Text, Text], Text, |call| call.map3(text::translate));
    list.postgres("overlay")
        .kernels(&[Text, Text, Int4], &[Int4], Text, |call| call.map_arguments(text::overlay))
        .kernels(&[Bytea, Bytea, Int4], &[Int4], Bytea, |call| call.map_arguments(text::overlay_bytes));
    list.postgres("reverse").delegate(&[Text], Text, unicode::reverse());
    list.postgres("repeat").delegate(&[Text, Int4], Text, string::repeat());
    list.postgres("lpad").kernels(&[Text, Int4], &[Text], Text, |call| call.map_arguments(|row| text::pad(row, true)));
    list.postgres("rpad").kernels(&[Text, Int4], &[Text], Text, |call| call.map_arguments(|row| text::pad(row, false)));
    list.postgres("concat").kernel(&[Any, More], Text, format::concat);
    list.postgres("concat_ws").kernel(&[Text, Any, More], Text, format::concat_with_separator);
    list.postgres("format").kernel(&[Text], Text, format::format).kernel(&[Text, Any, More], Text, format::format);
    list.postgres("quote_ident").kernel(&[Text], Text, |call| call.map1(|name| Ok(format::quote_identifier(name))));
    list.postgres("parse_ident").kernel(&[Text], TEXT_ARRAY, text::parse_identifier);
    list.postgres("quote_literal").kernel(&[Any], Text, |call| format::quote(call, None));
    list.postgres("quote_nullable").kernel(&[Any], Text, |call| format::quote(call, Some("NULL")));
}

fn encoding(list: &mut List) {
    list.postgres("encode").kernel(&[Bytea, Text], Text, |call| call.map2(encodings::encode));
    list.postgres("decode").kernel(&[Text, Text], Bytea, |call| call.map2(encodings::decode));
    list.postgres("convert_to").kernel(&[Text, Text], Bytea, |call| call.map2(encodings::convert_to));
    list.postgres("convert_from").kernel(&[Bytea, Text], Text, |call| call.map2(encodings::convert_from));
    list.postgres("md5").delegate(&[Text], Text, crypto::md5()).delegate(&[Bytea], Text, crypto::md5());
    list.postgres("sha224").delegate(&[Bytea], Bytea, crypto::sha224());
    list.postgres("sha256").delegate(&[Bytea], Bytea, crypto::sha256());
    list.postgres("sha384").delegate(&[Bytea], Bytea, crypto::sha384());
    list.postgres("sha512").delegate(&[Bytea], Bytea, crypto::sha512());
}

/// With a plain pattern these end up as DataFusion's `LIKE`, which its optimiser understands.
fn wildcards(list: &mut List) {
    list.postgres("like_escape").kernel(&[Text, Text], Text, |call| call.map2(text::like_escape));
    list.internal("bytes_as_characters")
        .kernel(&[Bytea], Text, |call| call.map1(|bytes| Ok(text::bytes_as_characters(bytes))));
    list.internal("matches_like").kernel(&[Text, Text], Bool, like::like);
    for (name, is_negated, ignores_case) in
        [("~~", false, false), ("!~~", true, false), ("~~*", false, true), ("!~~*", true, true)]
    {
        let like = move |operands: Vec<Expr>| {
            let [text, pattern] = <[Expr; 2]>::try_from(operands).expect("it has two parameters");
            let is_plain = literal_text(&pattern).is_some_and(like::is_plain);
            let pattern =
                call_kernel("like_escape", &[Text, Text], vec![pattern, lit(ScalarValue::new_utf8view("\\"))]);
            // Arrow would fold cases, which differs from lowering them for such letters as `İ` and `ς`.
            let cased = |text| if ignores_case { call_kernel("lower", &[Text], vec![text]) } else { text };
            let (text, pattern) = (cased(text), cased(pattern));
            if is_plain {
                return Expr::Like(Like::new(is_negated, text.into(), pattern.into(), None, false));
            }
            let matches = call_kernel("matches_like", &[Text, Text], vec![text, pattern]);
            if is_negated { !matches } else { matches }
        };
        let entry = list.operator(name).inline(&[Text, Text], Bool, like);
        if !ignores_case {
            let as_text = |bytes| call_kernel("bytes_as_characters", &[Bytea], vec![bytes]);
            entry.inline(&[Bytea, Bytea], Bool, move |operands| like(operands.into_iter().map(as_text).collect()));
        }
    }
}

fn literal_text(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Cast(cast) if cast.field.data_type().is_string() => literal_text(&cast.expr),
        _ => expr.as_literal()?.try_as_str()?,
    }
}

fn call_kernel(name: &str, parameters: &[Type], arguments: Vec<Expr>) -> Expr {
    let overloads = &LISTS.function(name).expect("it is listed").overloads;
    let overload = overloads.iter().find(|overload| overload.parameters == parameters).expect("it has this signature");
    overload.kernel().expect("it is a kernel").call(arguments)
}

fn regular_expressions(list: &mut List) {
    for (name, is_negated, flags) in [("~", false, ""), ("!~", true, ""), ("~*", false, "i"), ("!~*", true, "i")] {
        list.operator(name).kernel(&[Text, Text], Bool, move |call| {
            call.map_arguments(|row| Ok(regex::is_match_with(row, flags)? != is_negated))
        });
    }
    list.postgres("similar_to_escape").kernels(&[Text], &[Text], Text, |call| {
        call.map_arguments(|row: Row| regex::from_similar(row.text(0), row.optional_text(1)))
    });
    let both = &[Text, Text];
    list.postgres("regexp_like").kernels(both, &[Text], Bool, |call| call.map_arguments(regex::is_match));
    list.postgres("regexp_count").kernels(both, &[Int4, Text], Int4, |call| call.map_arguments(regex::count));
    list.postgres("regexp_substr")
        .kernels(both, &[Int4, Int4, Text, Int4], Text, |call| call.map_arguments(regex::nth_match));
    list.postgres("regexp_instr")
        .kernels(both, &[Int4, Int4, Int4, Text, Int4], Int4, |call| call.map_arguments(regex::position));
    list.postgres("regexp_match").kernels(both, &[Text], TEXT_ARRAY, |call| call.map_arguments(regex::first_match));
    list.postgres("regexp_matches").kernels(both, &[Text], TEXT_ARRAYS, |call| call.map_arguments(regex::all_matches));
    list.postgres("regexp_split_to_array regexp_split_to_table")
        .kernels(both, &[Text], TEXT_ARRAY, |call| call.map_arguments(regex::split));
    list.postgres("regexp_replace")
        .kernels(&[Text, Text, Text], &[Text], Text, |call| call.map_arguments(regex::replace_from_start))
        .kernels(&[Text, Text, Text, Int4], &[Int4, Text], Text, |call| call.map_arguments(regex::replace_from));
}
