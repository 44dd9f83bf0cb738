# K-57: A cast to `JSONB[]` or `JSON[]` gave an array of texts

**How it showed.** `to_jsonb(ARRAY['1']::jsonb[])` was `["1"]`, `ARRAY['x']::jsonb[]` was accepted, and `jsonb_build_object('k', e) FROM unnest($1::jsonb[]) e` quoted each document.

**Cause.** A cast to JSON is respelled as a call, which checks the text and gives it its type. A cast to an array of JSON was left to Arrow, to which it is an array of strings.

**Fix.** It is respelled in the same way, and the function takes arrays.

**Test.** `array_order_and_letters.slt`.

**Cost.** A function of text, such as `upper`, now refuses such an element, as PostgreSQL does.
