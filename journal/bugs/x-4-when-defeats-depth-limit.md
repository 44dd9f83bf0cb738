# X-4: The word `WHEN` defeats the limit on depth

**Who found it.** The directed review of `d69194e`.

**How it showed.** `1+1+…+CASE WHEN true THEN 1 END+1+1+…` overflowed the stack, and so did the same with a column named `when`.

**Cause.** The depth is estimated from the tokens, and `WHEN` began a new count so that a long `CASE` would pass.

**Fix.** If the estimate is too high without that allowance, the grammar measures the left operand of each operator as the tree
grows. Treating `CASE … END` as brackets was rejected: the parser also accepts those words as names, so the tokens cannot be trusted.
A type's name that is parsed from a string is bounded too, since each `[]` deepens its tree.

**Test.** `fatal_statements::the_word_when_does_not_hide_a_long_chain_of_operators`.

**Cost.** The measuring has a budget of ten million steps. A statement with both a `CASE` of hundreds of branches and several chains of
nearly 2,000 operators can be refused with `54001`.

An independent review then found that the parser takes `MINUS` for `EXCEPT`, and that the estimate did not count it (X-25). A chain of 20,000 filled
the node's memory. It is now counted, and the same test has it.
