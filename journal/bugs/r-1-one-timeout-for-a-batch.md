# R-1: A batch's runs share one `statement_timeout`

**How it showed.** An independent test of batches, by a model, got `57014` for 1,500 updates of a millisecond each.

**Cause.** The repeats of a statement were carried out on its first run's clock.

**Fix.** Under any time limit the runs are carried out one at a time. To lengthen the limit instead would have let one slow run pass a role's limit.

**Test.** Its cases in `tests/bugs/writes/recovery_cases.py`.

**Cost.** Batches are slower under a time limit. Their rows are still read ahead.
