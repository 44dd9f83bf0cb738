# D-140: A path missed a value under a repeated name

**How it showed.** `'{"a": {"b": 1}, "a": {"c": 2}}'::json #> '{a,b}'` gave null, where PostgreSQL gives 1. So did `#>>` and `json_extract_path`. It had only been listed as a difference.

**Cause.** Each step took the last member of its name. PostgreSQL takes the last value that the whole path leads to.

**Fix.** A path tries the members of a name from the last to the first. `->` still takes the last, as it does in PostgreSQL, and `JSONB` repeats no name.

**Test.** The case of D-140.

**Cost.** None is known.

**Attack.** An independent tester followed 150 random paths through 400 documents with repeated and escaped names. Of the 60,000 answers, 56 were not PostgreSQL's, and each of their paths has a negative index.
Where a repeated name leads to several arrays, PostgreSQL's answers fit an index that is counted from the end of the first, and used for all. Silt counts in each, and so agrees with `JSONB` on the last. That was left, as [D-154](d-154-a-negative-index-under-a-repeated-name.md).
