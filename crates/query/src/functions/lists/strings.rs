//! Text, `BYTEA` and `UUID`, with patterns and regular expressions.

use super::List;
use crate::functions::signature::Type::*;

pub(super) fn list(list: &mut List) {
    list.type_names(&["text", "varchar", "character varying", "char", "character", "bpchar", "name", "bytea", "uuid"]);
    list.casts(&[Text], &[Bytea, Uuid]);
    list.casts(&[Bytea, Uuid], &[Text]);

    list.operator("= <> < <= > >=").native(&[Text], &[Text]).native(&[Bytea], &[Bytea]).native(&[Uuid], &[Uuid]);
    list.operator("||").native(&[Text], &[Text, Any]).native(&[Any], &[Text]).native(&[Bytea], &[Bytea]);
    list.operator("~ ~* !~ !~* ~~ ~~* !~~ !~~*").native(&[Text], &[Text]);

    list.postgres("length char_length character_length octet_length bit_length ascii chr lower upper initcap");
    list.postgres("concat concat_ws left right lpad rpad repeat replace reverse translate split_part starts_with");
    list.postgres("trim btrim ltrim rtrim substr substring overlay position strpos");
    list.postgres("regexp_count regexp_instr regexp_like regexp_match regexp_replace");
    list.postgres("encode decode md5 sha224 sha256 sha384 sha512");
    list.postgres("gen_random_uuid").planned();
    list.extension("contains", "Whether the first text has the second in it.");
    list.extension("ends_with", "Whether the first text ends with the second.");
    list.extension("levenshtein", "The edit distance between two texts.");
    list.internal("uuid");
    list.refused("digest find_in_set instr substr_index substring_index");
}
