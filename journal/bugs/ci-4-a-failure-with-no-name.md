# CI-4: A failed run does not name its tests

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** CI refused a submission, and the end of its output had no test's name.

**Cause.** The runner looked for ids of one letter, and 102 cases have none. Long reasons also pushed earlier names out of the lines that are kept.

**Fix.** It takes any id, and the run ends with a line of bare names for each suite that failed.

**Cost.** None.

**Test.** `test_the_last_lines_name_every_failed_test`, and the two tests of logs beside it.
