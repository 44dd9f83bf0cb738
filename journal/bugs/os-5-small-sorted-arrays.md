# OS-5: Small sorted arrays neither fit nor spill

**It is not fixed yet.**

**Who found it.** An independent test that followed other projects' reports, by a model, at `89f9c351`.

**How it shows.** Two `array_agg(k ORDER BY …)` of 300,000 integers in 997 groups get `53200` on a node of 2 GiB. They hold 242 MiB for a result of 2.4 MB.

**Cause,** as read. With an order, DataFusion keeps a boxed value for each element and key. Merging spills needs room that is not kept (its issue 25383).

**Case.** `ordinary_reports.small_sorted_arrays_fit_or_spill`, which is expected to fail.
