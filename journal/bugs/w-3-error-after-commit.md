# W-3, A-5: A write with RETURNING commits, and then reports an error

**Who found it.** The directed review of `d69194e`.

**How it showed.** A lone `INSERT … RETURNING` failed with `57014` or `0A000`, which say that nothing was written, and its rows were stored.

**Cause.** The statement committed as it ran. Its result's types and formats were checked afterwards, and its rows were sent under the statement's
timeout. A write was also described without the types that the client had declared, so some always failed that check.

**Fix.** The transaction manager shows the session the result before the commit, and all that could refuse it is checked then. After the commit,
cancels and timeouts are ignored, and any other failure ends the session with `40003`. `RETURNING` is described with the declared types.

**Test.** `truthful_errors::a_write_whose_result_cannot_be_sent_is_refused_before_its_commit` and
`a_write_that_has_committed_is_not_cancelled_while_it_sends_its_rows`.

**Cost.** The returned columns are prepared for printing twice. `statement_timeout` no longer bounds the sending of a committed write's rows, but a
client that stops reading is still dropped.
