# Q-7: A number of over 38 digits became a float, or was rounded

**Who found it.** The directed review of `d69194e`.

**How it showed.** Two different literals were equal, and remainders were wrong. `log(1e4::numeric(9,-4))` was 0.

**Cause.** A literal of 10^38 or more was read as a float, and a longer fraction was cut. Arrow's remainder wraps when it brings its operands to one scale.

**Fix.** Such a literal is an error, unless it is cast at once to a type that says which digits to keep. One that is spelled as a float is, such as `1e300`, is still a float, but
cannot be added to an exact number. The remainder is computed in 256 bits. A negative scale is refused.

**Test.** `common_types.slt`.

**Cost.** Those refusals. They lost twelve queries of PostgreSQL's regression suite, which had been answered from rounded numbers. A short expression of constants is therefore now computed exactly before it is planned
(`long_numbers.rs`, tested in `plain_numeric.slt`), which wins more back. Four products of 176 digits, and a logarithm of 48, are still refused.
