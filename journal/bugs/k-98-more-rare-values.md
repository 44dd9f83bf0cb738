# K-98: A few rare results have another type or name, and a few bad arguments are accepted (open)

**How it showed.** In other projects' tests, `max(1)` is a `BIGINT`, and `(SELECT * FROM …)` is called `?column?`. `varchar(0)`, `float(0)` and `lead('a', 1, 2)` are accepted, where PostgreSQL refuses them.

**The cause.** A small integer is made an `INT` only in listed places, and results are named before a `*` can be listed.

**What was tried.** Nothing yet. `array_agg(DISTINCT 1 ORDER BY 1)` needs its argument and its key to stay alike, and a stored view may have such a cast.

**The tests.** `corpora.more_rare_values_are_those_of_postgresql` and `corpora.rare_arguments_that_postgresql_refuses_are_refused`.
