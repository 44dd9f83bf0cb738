# O-111: A Parquet map inside a list or a struct is loaded as Arrow displays it

**How it showed.** In an independent review of [O-101](o-101-small-faults-of-loads-and-exports.md), a struct with a map was loaded into `TEXT` as `("{a, b: c}")`, from which its keys cannot be told.

**Cause.** That fix looked only at the outermost type.

**Fix.** Whatever holds a map is spelled as JSON.

**Test.** The case.

**Cost.** A list of maps is refused for an array of texts, as `silt load` of a local file already refused it.
