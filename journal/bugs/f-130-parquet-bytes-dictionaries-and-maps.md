# F-130, F-131: Bytes in a Parquet struct lose their `\x`, and some dictionaries and maps are refused

**How it showed.** Bytes inside a struct or a list were loaded into JSON as `"01ff"`, which a cast to `BYTEA` reads as four other bytes (F-130).
A column that its writer had marked as a dictionary was refused if it held decimals, booleans, bytes of a fixed length or large unsigned integers. So was a map whose keys were not strings (F-131).

**Cause.** Arrow's JSON writer spells bytes as bare digits, and knows only strings as keys. Its Parquet reader can make dictionaries of only some types.

**Fix.** Bytes are spelled as `to_json` spells them. A dictionary is read as its values, unless those are strings or bytes of any length. Any other key becomes the text of its JSON.

**Tests.** The cases of those ids.

**Cost.** Rows that were loaded earlier keep their bare digits, so a column may hold both spellings.
