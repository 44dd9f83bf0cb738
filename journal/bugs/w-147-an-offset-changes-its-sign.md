# W-147: A time zone that is an offset changed its sign when it was read again

**How it showed.** An independent tester of clients connected as JDBC does from `GMT+05:30`. After `RESET timezone` the session was eleven hours off, and so was `AT TIME ZONE current_setting('TimeZone')`.

**Cause.** The setting was shown as `+05:30`, counted east, but that spelling is read as POSIX's, which counts west.

**Fix.** It is shown as PostgreSQL shows it: as it was given, or as `<+05>-05` for a number. Both are read back as the same zone. Fractions of hours, intervals and other POSIX offsets are read too.

**Test.** Three cases in `tests/bugs/protocol/portals.py`.

**Cost.** `SHOW TimeZone` gives another text for an offset.

**Attack.** An independent tester compared about 50 spellings with PostgreSQL. Each that both accept gave the same times. Offsets of a day or more, and intervals in words, are refused.
