# F-133: Calls on huge values go on after their cancel

**How it showed.** Two thousand calls of `md5` on a value of 8 MB kept their thread long after the timeout. So did `to_char` with a template of 30 MB, a cast of as much to `JSONB`, and the cast of an array of 1 GB to text, each for 10 to 20 seconds.

**Cause.** Only loops that can be more than linear asked whether they had been cancelled. Functions that DataFusion provides never asked.

**Fix.** Each call of a function asks first. The loops through a template and through the members of `JSONB` ask every few thousand steps. An array is measured before it is cast to text.
Any other single call still runs to its end, which is in linear time. That is part of [F-112](f-112-planning-that-goes-on.md).

**Tests.** The cases of F-133. The loops through templates and `JSONB` have unit tests, whose names end in `stops_once_it_is_cancelled`.

**Cost.** One array of more than 256 MiB cannot be cast to text (`54000`). No other function builds so long a text either.
