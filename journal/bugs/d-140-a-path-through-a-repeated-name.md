# D-140: A path missed a value under a repeated name

**How it showed.** `'{"a": {"b": 1}, "a": {"c": 2}}'::json #> '{a,b}'` gave null, where PostgreSQL gives 1. So did `#>>` and `json_extract_path`. It had only been listed as a difference.

**Cause.** Each step took the last member of its name. PostgreSQL takes the last value that the whole path leads to.

**Fix.** A path tries the members of a name from the last to the first. `->` still takes the last, as it does in PostgreSQL, and `JSONB` repeats no name.

**Test.** The case of D-140.

**Cost.** None is known.
