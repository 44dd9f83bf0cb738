# O-102: A UUID or JSON inside a Parquet struct, and the sign of a key's zero (open)

An independent review found these. No fix has been tried.

- When a Parquet struct is loaded as JSON, a UUID in it is 32 digits with no hyphens, and JSON in it is a string. Arrow's encoder does not see their logical types. No information is lost.
- `ON CONFLICT DO UPDATE` of a row whose key is `-0`, by one whose key is `0`, stores `0`. PostgreSQL keeps the old key. The two are equal.

**Tests.** The two cases.
