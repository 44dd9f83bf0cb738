# K-132, K-133: An array of differences loses its days, and intervals have no median

**How it showed.** Among random aggregates, `array_agg(ended - began)` showed `52:00:00` for `2 days 04:00:00` (K-132). `percentile_cont(0.5) WITHIN GROUP (ORDER BY ended - began)` failed with `42883` (K-133).

**Cause.** A difference of timestamps is a duration to Arrow, whose own cast made intervals of an array of them. The percentile was written only for numbers.

**Fix.** The items of such an array are printed as a lone difference is. The percentile interpolates between intervals too.

**Tests.** The two cases of `calls.py` that name them.

**Cost.** None.
