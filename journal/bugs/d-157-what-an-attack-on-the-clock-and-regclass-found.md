# D-157 to D-160: A `WITH` that is computed in full, and three forms of `regclass` (open)

An independent tester of [D-149](d-149-digits-as-a-regclass.md) and [D-151](d-151-the-moving-clock-was-refused.md) found these.

**D-157.** A write that is planned again with one time keeps all the rows of its `WITH`, so no condition reaches into that. `10 / x` there gets `22012` for a row that the write's own condition leaves out.
PostgreSQL and `ca3d9625` answer it. It takes a call of `clock_timestamp()` where a volatile function is refused, as in a comparison of rows. Before the fix of D-151, that was refused, and now it is again.

**D-158.** A parameter that `Parse` declares as `regclass` is taken for a text. So `$1::text` of `1259` gives those digits and not `pg_class`, in `ca3d9625` too.
Since the fix of D-149, `SELECT x::regclass FROM (SELECT $1 AS x) s` and `$1::text::regclass` get `42P01` for it, where `ca3d9625` answers. `$1::regclass` is right.
`PREPARE p (regclass)` fails, in `ca3d9625` too. This one is fixed: such a parameter is cast to `regclass` wherever it stands, and `PREPARE` takes the type.

**D-159.** `coalesce(to_regclass('a'), 'b')` gets `22P02`, as does such a `CASE`, in `ca3d9625` too. The literal is read as the `BIGINT` that holds an OID.

**D-160.** `'1259'::name::regclass` gets `42P01`, and so does a `CHAR(n)`. PostgreSQL and `ca3d9625` read an OID there. The fix of D-149 recorded this as its cost, and it had no case.

**Tests.** The cases of these ids.
