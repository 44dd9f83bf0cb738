# Y-65: A column that becomes TEXT keeps Debezium's spelling

**Found by** an independent test of connectors, by a model, as a lead.

**How it showed.** After `ALTER c TYPE text`, older rows had `1.0E7` where PostgreSQL had `10000000`.

**Cause.** The new copy wrote each older record's JSON as it came, and likewise a column's default.

**Fix.** In a column whose type Silt chose, floats, plain decimals, instants, intervals and arrays are read as their own type, and cast.

**Cost.** Such a copy is slower by a cast of each value. The records do not have the time zone of the session that ran the DDL, so instants are in UTC. A column that a user has made `TEXT` keeps Debezium's spelling, since its stored rows and keys have that.

**Tests.** The cases of Y-65 in `tests/bugs`.
