# A-266: A `RECOPY` never ended while another table was often truncated

Found by an independent test of a real Debezium, by a model. It stayed `copying`.

**Cause.** Each `TRUNCATE` began every copy anew.

**Fix.** One that is reached in its turn is followed in place, as for I-5. One that arrives late still begins them anew.

**Test.** The cases of A-266 in `tests/bugs`.

**Cost.** None.
