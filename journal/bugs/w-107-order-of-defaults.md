# W-107, W-109: `ALTER TABLE` set a default too early, and `EXECUTE` took any number of arguments

**W-107.** `ALTER c SET DEFAULT 1, ALTER c DROP DEFAULT` left no default, and a default that fitted only the type which the same statement then gave was refused. The alterations ran in the written order.
As in PostgreSQL, defaults are now set after the others.

**W-109.** `EXECUTE` ignored extra arguments, and missing ones that were declared but not used. It now gives `42601`, as PostgreSQL does.

**Tests.** The cases of those ids.

**Cost.** That error.
