# O-102: A UUID or JSON inside a Parquet struct, and the sign of a key's zero

**How it showed.** An independent review found these.

- When a Parquet struct was loaded as JSON, a UUID in it was 32 digits with no hyphens, and JSON in it was a string.
- `ON CONFLICT DO UPDATE` of a row whose key is `-0`, by one whose key is `0`, stored `0`. PostgreSQL keeps the old key.

**Cause.** Arrow's encoder does not see Parquet's logical types. And an update that only copies columns is a blind write of the proposed row, key and all.

**Fix.** The footer marks such fields, and the encoder spells them as `to_json` does. A statement that proposes a key with a float of zero is a partial update that leaves that float as it is. The first attempt read the stored rows, which was [S-122](s-122-a-zero-in-a-key-let-a-late-change-win.md).

**Tests.** The two cases.

**Cost.** A field that is marked as JSON and is not valid fails its load.
