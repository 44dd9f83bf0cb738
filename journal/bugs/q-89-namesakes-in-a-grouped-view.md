# Q-89: A grouped view still stored a label as an instant

**How it showed.** An independent review of [D-79](d-79-label-stored-as-an-instant.md) found that it came back if the two columns had one name, as `a.x` and `b.x` do. And a view was refused with `42803` if its key
differed from its item in the parentheses around such a literal, or in the spelling of the type that it was cast to.

**Cause.** The place of a literal had only the last part of each column's name, took parentheses for an operator, and had a type as it was written.

**Fix.** Two names differ if both have tables and those differ. Parentheses are passed over, and a type has one name.

**Test.** The case of Q-89.

**Cost.** None.
