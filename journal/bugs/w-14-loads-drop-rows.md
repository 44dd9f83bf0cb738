# W-14, D-9: A load of text drops rows, and reports success

**Who found it.** The directed review of `d69194e`.

**How it showed.** CSV with `HEADER` whose lines end in a carriage return gave `COPY 0`. `silt load` stopped at a value of `\.`. A JSON array that was cut short
after a comma loaded.

**Cause.** Only a line feed ended a line. `silt load` sent local files as they were, and `COPY … FROM STDIN` has an end marker. Brackets between rows
were skipped unchecked.

**Fix.** As in PostgreSQL, the first line says how lines end, and any other bare line break is an error. `silt load` puts empty quotes into such a
value. An array that opens must close, also in an object that is divided into sections. In an object of the text format, data after `\.` is an error.

**Test.** `exact_values::a_load_of_text_has_every_row_or_fails`, and `the_first_line_says_whether_lines_end_in_carriage_returns` in `silt-txn`.

**Cost.** A carriage return that is neither quoted nor escaped used to be data, and is now refused with `22P04`. `silt load` copies CSV once more.
