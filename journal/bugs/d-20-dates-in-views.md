# D-20: A date in a view or a default changed with its reader

**How it showed.** An independent review of the fix of W-13 made a view of `'01/02/2020'::date` under `DateStyle = 'ISO, DMY'`. Other sessions read it as 2 January.

**Cause.** Views and defaults' expressions are kept as text, and are read under the settings of the session that uses them.

**Fix.** A session whose order is not `MDY` can neither store nor use one that has a literal which the orders read as different dates.

**Test.** `common_types.slt`.

**Cost.** That refusal, with `0A000`, also if the literal is meant as a text.
