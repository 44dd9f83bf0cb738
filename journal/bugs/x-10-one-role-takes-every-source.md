# X-10, L-11: A role with no privilege uses up every source, or the log's memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** Empty transactions made a million sources in a minute, after which no role could start a feed. With long
names, the log nodes ran out of memory first.

**Cause.** The only limit was on the cluster's count, and nothing removed a source.

**Fix.** A role's sources may take 8 MiB, those of all roles but `silt` 48 MiB, and all together 96 MiB. Dropping a role removes
its sources. Sources that exist go on working, and old entries are not held to the shares.

**Test.** `a_role_has_a_share_of_the_sources_until_it_is_dropped`.

**Cost.** A role can have about 100,000 sources. Six roles that each fill their share still leave none to a seventh, until one is dropped.
