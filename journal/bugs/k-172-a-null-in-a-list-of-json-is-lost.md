# K-172: A null in a Parquet list of JSON was lost

**How it showed.** In an independent review of [O-130](o-130-uuids-and-json-in-parquet-lists.md), before any release. A list whose one item was a null loaded into `JSONB` as `[]`, and a null beside other items failed the load.

**Cause.** That fix hands a list to the encoder with the field of its items. The encoder saw their mark, and took Arrow's text of the whole list for JSON. That text shows a null as nothing.

**Fix.** The mark counts only for a value that is not nested, so each item is encoded by itself.

**Test.** `nested_values.a_null_in_a_parquet_list_of_json_is_kept`.

**Cost.** None.
