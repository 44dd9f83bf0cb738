//! Workarounds for DataFusion's bugs: queries that it accepts and then answers wrongly, or cannot run.
//!
//! Each file names the tests, in `crates/silt/tests/sql/`, that cover it. After an upgrade of DataFusion, take a
//! workaround out and run its tests. If they give PostgreSQL's answers without it, it can go.
//!
//! | workaround | tests |
//! |---|---|
//! | [`barriers`] | `tests/bugs/security/barriers.py` |
//! | [`beside_sets`] | `computed_once.slt`, `sorted_sets.slt` |
//! | [`case_types`], [`ignored`] | `structure.slt` |
//! | [`correlated`], [`correlated_casts`] | `subqueries.slt`, `lookalike_keys.slt` |
//! | [`dependencies`] | `dependencies.slt` |
//! | [`distinct_texts`] | `tests/cluster/memory_limit.rs` |
//! | [`draws`], [`copies`] | `draws.slt` |
//! | [`filters`] | `filters.slt`, `random_finds.slt` |
//! | [`frames`] | `windows.slt` |
//! | [`grouping`] | `grouping.slt` |
//! | [`lookalike_calls`] | `grammar.slt`, `lookalike_keys.slt` |
//! | [`lookalike_keys`] | Q-124 and Q-126 in `tests/bugs` |
//! | [`optimiser`], [`ordering`], [`physical`] | `random_finds.slt` |
//! | [`options`] | `traps.slt`, `random_finds.slt` |
//! | [`projections`], [`conjuncts`], [`short_circuits`] | `guards.slt` |
//! | [`recursive_union`] | `random_finds.slt` |
//! | [`requirements`], [`limits`] | `limits.slt`, `orderings.slt` |
//! | [`scalar_nulls`] | `correlated.slt` |
//! | [`series`] | `lookalikes.slt` |
//! | [`signed_zeros`] | K-153 and K-170 in `tests/bugs` |
//! | [`structure`] | `structure.slt`, `rows.slt` |
//! | [`union_nulls`] | `random_finds.slt` |
//! | [`union_sides`] | `union_sides.slt` |
//! | [`using`] | `joins.slt` |
//! | [`window_keys`] | `orderings.slt` |

pub(crate) mod barriers;
pub(crate) mod beside_sets;
pub(crate) mod case_types;
mod conjuncts;
pub(crate) mod copies;
pub(crate) mod correlated;
mod correlated_casts;
pub(crate) mod dependencies;
pub(crate) mod distinct_texts;
pub(crate) mod draws;
pub(crate) mod filters;
pub(crate) mod frames;
pub(crate) mod grouping;
pub(crate) mod ignored;
mod limits;
pub(crate) mod lookalike_calls;
mod lookalike_keys;
pub(crate) mod optimiser;
pub(crate) mod options;
pub(crate) mod ordering;
pub(crate) mod physical;
mod projections;
mod recursive_union;
mod requirements;
pub(crate) mod scalar_nulls;
pub(crate) mod series;
pub(crate) mod short_circuits;
pub(crate) mod signed_zeros;
pub(crate) mod structure;
mod union_nulls;
mod union_sides;
pub(crate) mod using;
mod window_keys;
