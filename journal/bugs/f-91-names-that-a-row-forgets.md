# F-91: Valid queries of whole rows and of keys fail (open)

**How it showed.** In independent reviews, `SELECT (r).a FROM (SELECT t AS r FROM t) s` and `((array_agg(t))[1]).a` gave `42000`.
A column that depends on a key gives `42803` if an alias renames its table's columns, or if it is part of a key of some grouping sets.

**Cause.** A row value has no names of fields, and the passes over the syntax tree do not know where a value has come from.

**Fix, in part.** A key now stands for its columns under the names that an alias gives them. For the names of fields, no fix was built. To look the name up among the query's whole rows would read the wrong field of a row that comes from a view. [F-88](f-88-a-key-beside-a-rollup.md) has the attempt at the grouping sets.

**Tests.** The cases of F-91.
