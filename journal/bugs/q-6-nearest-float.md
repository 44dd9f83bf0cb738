# Q-6: A `NUMERIC` did not become the nearest float

**Who found it.** The directed review of `d69194e`.

**How it showed.** Of 2,000 prices in a plain `NUMERIC`, 559 gave another `float8` than their own text did. The cast could even reverse an order.

**Cause.** Arrow rounds the unscaled integer to a float and then divides it by a power of ten, so it rounds twice.

**Fix.** A decimal of more than 15 digits is cast by `convert::nearest_float`, which divides only when both sides are exact, and otherwise reads the digits.

**Test.** `decimals.slt`.

**Cost.** That cast is slower for values with more than 53 bits, which most values of a plain `NUMERIC` have.
