//! The one type of a parameter that the client has given none.
//!
//! PostgreSQL gives it the type that its first place wants, and keeps that in all the others. So in `SELECT d * $1, k / $1` it is
//! a double, and the integer `k` is divided by a double. `Describe` and `Bind` both ask [`first_types`], which never sees a value.
//!
//! | the first place wants | a later place | outcome |
//! |---|---|---|
//! | a number, a time, or another type that is no string | | that type |
//! | a string | wants a string, or has a cast | it is read as a quoted literal is, but for [its spaces](super::parameter_spaces) |
//! | a string | wants another type | `42P08` |
//! | a type that cannot be found | wants no string | `42P08` |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::Expr;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_sql::types::{BaseType, Parameter, PgType};
use silt_sql::walk::{Tree, walk_expressions};

use super::parameter_places::index_of;
use super::parameter_probes::{ClauseProbe, PlaceKind, ProbedPlace, is_json, is_string};
use super::relations::Relations;
use crate::request::StatementClause;

/// One parameter's type can change what another's first place wants, as in `d * $1 > 0 AND k * $1 > $2`. Each such step takes a plan.
const MAX_ROUNDS: usize = 8;
/// The most parameters of one clause that may each take a plan of their own.
const MAX_PLANNED_ALONE: usize = 64;

/// The types that [`first_types`] has found, by the indexes of their parameters.
#[derive(Clone, Debug, Default)]
pub struct ParameterTypes(pub(super) Vec<(usize, PgType)>);

impl ParameterTypes {
    /// The parameters of a `Describe`, with these types.
    pub fn described(&self, declared: &[Parameter]) -> Vec<Parameter> {
        let mut parameters = declared.to_vec();
        for &(index, ty) in &self.0 {
            parameters.resize(parameters.len().max(index + 1), Parameter::unbound(None));
            parameters[index].ty = Some(ty);
        }
        parameters
    }

    /// Gives the parameters of a `Bind` these types. A string needs none.
    pub fn give_to(&self, parameters: &mut [Parameter]) {
        for &(index, ty) in self.0.iter().filter(|&&(_, ty)| !is_string(ty) || is_json(ty)) {
            parameters.get_mut(index).into_iter().for_each(|parameter| parameter.ty = Some(ty));
        }
    }
}

/// The untyped parameters that are read in several places. Any other takes its type from its one place by itself.
pub fn repeated_untyped<'a>(
    trees: impl IntoIterator<Item = &'a (impl Tree + 'a)>,
    parameters: &[Parameter],
) -> BTreeSet<usize> {
    let untyped = |expr: &Expr| index_of(expr).filter(|&at| parameters.get(at).is_none_or(Parameter::is_untyped));
    let (mut is_seen, mut repeated) = (Vec::new(), BTreeSet::new());
    for tree in trees {
        let _ = walk_expressions(tree, |expr| {
            // A quoted literal would take no type from the subquery.
            if let Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. } = expr {
                repeated.extend(untyped(left).filter(|_| matches!(**right, Expr::Subquery(_))));
            }
            // Their subject is read once for each comparison.
            if let Expr::Between { expr: subject, .. } | Expr::InList { expr: subject, .. } = expr {
                return walk_expressions(&**subject, |part| {
                    repeated.extend(untyped(part));
                    ControlFlow::Continue(())
                });
            }
            if let Some(index) = untyped(expr) {
                is_seen.resize(is_seen.len().max(index + 1), false);
                repeated.extend(std::mem::replace(&mut is_seen[index], true).then_some(index));
            }
            ControlFlow::<()>::Continue(())
        });
    }
    repeated
}

/// What the first place of a parameter has made of it.
#[derive(Clone, Copy, PartialEq)]
enum FirstType {
    Typed(PgType),
    /// It is read as a quoted literal is. Only if it is also cast to another type does `Describe` need to be told.
    String {
        ty: PgType,
        is_cast: bool,
    },
    Unknown,
}

/// Finds the types of a statement's untyped parameters, from its clauses in the order in which PostgreSQL reads them.
pub(crate) fn first_types(
    clauses: &[StatementClause],
    parameters: &[Parameter],
    relations: &Relations<'_>,
) -> Result<ParameterTypes> {
    let repeated = repeated_untyped(clauses.iter().map(|clause| &clause.query), parameters);
    let mut decisions = BTreeMap::new();
    for clause in clauses {
        let decided = |index| if let Some(&FirstType::Typed(ty)) = decisions.get(&index) { Some(ty) } else { None };
        let mut probe = ClauseProbe::of(clause, parameters, decided, relations)?;
        if let Err(error) = settle(&mut probe, &decisions, relations) {
            let is_stopped = !matches!(&error.sql_state().0[..2], b"0A" | b"22" | b"42" | b"XX");
            match probe.places.iter().find(|place| repeated.contains(&place.parameter)) {
                _ if is_stopped => return Err(error),
                Some(place)
                    if error.sql_state() == SqlState::AMBIGUOUS_FUNCTION || probe.is_valid_with_nulls(relations) =>
                {
                    return Err(ambiguous(place.parameter, "it cannot be planned without a type"));
                }
                Some(_) => return Err(error),
                None => continue,
            }
        }
        decide(&probe.places, &mut decisions)?;
    }
    let types = decisions.into_iter().filter_map(|(index, decision)| match decision {
        FirstType::Typed(ty) | FirstType::String { ty, is_cast: true } if ty.base != BaseType::Oid => Some((index, ty)),
        _ => None,
    });
    Ok(ParameterTypes(types.collect()))
}

/// Plans a clause until each first place has seen the other parameters with their true types.
fn settle(probe: &mut ClauseProbe, decisions: &BTreeMap<usize, FirstType>, relations: &Relations<'_>) -> Result<()> {
    let first_types = |probe: &ClauseProbe| {
        let mut firsts = BTreeMap::new();
        for place in probe.places.iter().filter(|place| !decisions.contains_key(&place.parameter)) {
            firsts.entry(place.parameter).or_insert(place.wants.filter(|&ty| !is_string(ty)));
        }
        firsts
    };
    let (mut assumed, all) = (BTreeMap::new(), probe.places.len());
    if let Err(error) = probe.plan(&assumed, all, relations) {
        // A later place may need the type, as in `day >= $1 AND day < $1 + 7`. So each first place is planned without what follows it.
        let firsts = probe.places.iter().map(|place| place.parameter).enumerate().unique_by(|&(_, it)| it);
        let firsts = firsts.filter(|(_, parameter)| !decisions.contains_key(parameter)).collect_vec();
        if firsts.len() == all || firsts.len() > MAX_PLANNED_ALONE {
            return Err(error);
        }
        for (at, parameter) in firsts {
            probe.plan(&assumed, at + 1, relations).ok();
            assumed.insert(parameter, probe.places[at].wants.filter(|&ty| !is_string(ty)));
        }
        probe.plan(&assumed, all, relations)?;
    }
    for _ in 0..MAX_ROUNDS {
        let found = first_types(probe);
        let differs =
            |place: &ProbedPlace| found.get(&place.parameter).is_some_and(|&ty| ty.is_some() && ty != place.wants);
        if found == assumed || assumed.is_empty() && (found.len() == 1 || !probe.places.iter().any(differs)) {
            return Ok(());
        }
        assumed = found;
        probe.plan(&assumed, all, relations)?;
    }
    Err(Error::unsupported("the types of these parameters depend on each other"))
}

/// Adds the decisions of one clause, whose places are in the order of reading.
fn decide(places: &[ProbedPlace], decisions: &mut BTreeMap<usize, FirstType>) -> Result<()> {
    // A value is converted to its column's type only once the whole list has been read. Until then, each place types it anew.
    let mut only_stored = BTreeSet::new();
    for &ProbedPlace { parameter, kind, wants, is_torn, is_joined, .. } in places {
        let Some(decision) = decisions.get_mut(&parameter) else {
            if is_torn {
                return Err(ambiguous(parameter, "its first place wants several types"));
            }
            let string = |ty| is_string(ty) && !is_json(ty) || ty.base == BaseType::Oid;
            let decision =
                |ty| if string(ty) { FirstType::String { ty, is_cast: false } } else { FirstType::Typed(ty) };
            decisions.insert(parameter, wants.map_or(FirstType::Unknown, decision));
            only_stored.extend((kind == PlaceKind::Stored).then_some(parameter));
            continue;
        };
        let is_typed_anew = match kind {
            PlaceKind::Stored => only_stored.contains(&parameter),
            _ => only_stored.remove(&parameter),
        };
        let Some(wants) = wants else { continue };
        let both = |first: PgType| Err(ambiguous(parameter, &format!("{first} versus {wants}")));
        match decision {
            FirstType::Typed(first) if is_typed_anew && !are_alike(*first, wants) => return both(*first),
            // Silt cannot join bytes to a text.
            FirstType::Typed(first) if is_bytes(*first) && is_string(wants) && is_joined => {
                return both(*first);
            }
            FirstType::Typed(_) => {}
            _ if is_string(wants) || wants.base == BaseType::Oid => {}
            FirstType::String { is_cast, .. } if kind == PlaceKind::Cast => *is_cast = true,
            FirstType::String { ty, .. } if ty.base == BaseType::Oid => {}
            FirstType::String { ty, .. } => return both(*ty),
            FirstType::Unknown => return Err(ambiguous(parameter, "its first place gives it no type")),
        }
    }
    Ok(())
}

/// Whether every value that both types take means the same in each.
fn are_alike(a: PgType, b: PgType) -> bool {
    a == b || (a.arrow().is_integer() && b.arrow().is_integer()) || (is_string(a) && is_string(b))
}

fn is_bytes(ty: PgType) -> bool {
    ty == ColumnType::Bytea.into()
}

fn ambiguous(index: usize, reason: &str) -> Error {
    let message = format!("inconsistent types deduced for parameter ${}: {reason}", index + 1);
    Error::invalid(SqlState::AMBIGUOUS_PARAMETER, message).with_hint("Cast it, or use two parameters.")
}
