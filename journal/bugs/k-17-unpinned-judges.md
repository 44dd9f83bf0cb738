# K-17: `make test` did not install or pin all that it needs

**Who found it.** The directed review of `d69194e`.

**How it showed.** With PostgreSQL 16, `edges.py` found 18 differences, because that version accepts spellings such as `'1_000'::int`.
A dry run of pip showed that 25 of the 31 Python packages had no version.

**The cause.** `.ci/install-tools` installed whatever `postgresql` the distribution had, and the tests took the highest version present.
Only the Python packages that the tests import were listed. Nothing chose a version of Rust.

**The fix.** The script installs `postgresql-15`, or stops and says where to find it, and the tests name that version. Every Python package
has a version, and so do the two that `make compare` adds. The Makefile uses the Rust of `.ci/rust-version` if the default is another. That is not a
`rust-toolchain.toml`, so that whoever only builds Silt may use a later Rust. The README says that Go must be installed first.

**The test.** There is none: it is a matter of the machine. Pip's dry run now has nothing to choose. The branches that install Rust and that
find no `postgresql-15` have not been run.

**The cost.** On a distribution without PostgreSQL 15, its repository must be added first. The JDK, Maven, Node and the time zones are still the distribution's.
