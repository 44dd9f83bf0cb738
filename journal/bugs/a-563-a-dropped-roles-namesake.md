# A-563: A new role reads the past rows of a dropped role of its name

**Found by** an independent test of the fixes of rights, by a model.

**How it showed.** It read that role's deleted rows by `silt.as_of`, through a public view that filters by `current_user`.

**Cause.** A name that was another's was refused only while that role still existed. And the past lists a later reader among its roles, so it did not seem new.

**Fix.** It is refused in any case.

**Test.** `past_readers.a_new_role_gets_no_past_rows_of_a_dropped_namesake`.

**Cost.** A role that is dropped and made again loses the past of such views.
