# CN-9: A source that a full delta holds up does not say so

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** With the store away, it stood still for 90 s with a null `error`. Only its lag grew.

**Cause,** as read. It sends the refused commit again up to 1,200 times, and reports nothing meanwhile.

**Case.** `source_limits.a_source_says_that_a_full_delta_holds_it_up`, which is expected to fail.
