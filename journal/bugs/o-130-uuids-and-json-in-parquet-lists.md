# O-130: A UUID or JSON inside a Parquet list or map lost its form

**How it showed.** In an independent review of [O-102](o-102-fields-of-structs-and-the-sign-of-a-key.md), a list of UUIDs was loaded into `JSONB` as strings of 32 digits with no hyphens. JSON in a list became a string. So did the values of a map.

**Cause.** The marks are on the fields of the items, but Arrow's encoder passes on the field of the whole list or map.

**Fix.** A list is encoded with the field of its items. Every map now goes through our own encoder, which gives its values their field.

**Test.** The case.

**Cost.** An item that is marked as JSON and is not valid fails its load. Rows that were loaded earlier keep the old spelling.
