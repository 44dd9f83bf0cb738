//! These fail when an upgrade of DataFusion brings a function, an alias or an operator that is on no list.

use std::collections::BTreeSet;

use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::Operator;

use super::*;

/// Every name and alias in the registry.
fn registered_names() -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let mut note = |name: &str, aliases: &[String]| names.extend(aliases.iter().cloned().chain([name.to_owned()]));
    SessionStateDefaults::default_scalar_functions().iter().for_each(|it| note(it.name(), it.aliases()));
    SessionStateDefaults::default_higher_order_functions().iter().for_each(|it| note(it.name(), it.aliases()));
    SessionStateDefaults::default_aggregate_functions().iter().for_each(|it| note(it.name(), it.aliases()));
    SessionStateDefaults::default_window_functions().iter().for_each(|it| note(it.name(), it.aliases()));
    SessionStateDefaults::default_table_functions().iter().for_each(|it| note(it.name(), &[]));
    for function in LISTS.registered() {
        match function {
            // A kernel is named for its signature, and belongs to the entry that made it.
            Registered::Scalar(kernel) if kernel.name().contains('(') => {}
            Registered::Scalar(function) => note(function.name(), function.aliases()),
            Registered::Aggregate(function) => note(function.name(), function.aliases()),
            Registered::Window(function) => note(function.name(), function.aliases()),
        }
    }
    names
}

#[test]
fn every_function_and_alias_is_on_a_list() {
    let unlisted: Vec<_> =
        registered_names().into_iter().filter(|name| !LISTS.functions.contains_key(&**name)).collect();
    assert!(unlisted.is_empty(), "decide what each of these is, and list it: {unlisted:?}");
}

#[test]
fn every_listed_function_exists() {
    let registered = registered_names();
    let entries = LISTS.entries().filter(|entry| entry.overloads.is_empty() && !entry.is_planned);
    let names = entries.flat_map(|entry| entry.names.iter().map(|name| entry.target.unwrap_or(name)));
    let missing: Vec<_> = names.filter(|name| !registered.contains(*name)).collect();
    assert!(missing.is_empty(), "these are listed, but nothing implements them: {missing:?}");
}

/// A worker would run one in place of the other.
#[test]
fn no_two_of_our_scalar_functions_have_one_name() {
    let mut seen = HashMap::new();
    for function in LISTS.registered() {
        if let Registered::Scalar(function) = function {
            let first = seen.entry(function.name()).or_insert(function);
            assert!(Arc::ptr_eq(first, function), "{}", function.name());
        }
    }
}

/// An operator that is on no list is refused. This match has no wildcard, so that a new one does not compile until
/// someone has decided whether to list it.
#[test]
fn every_operator_of_datafusion_has_been_considered() {
    use Operator::*;
    let spelling = |op| match op {
        Eq | IsDistinctFrom | IsNotDistinctFrom => Some("=".to_owned()),
        NotEq => Some("<>".to_owned()),
        BitwiseXor => Some("#".to_owned()),
        Lt | LtEq | Gt | GtEq | Plus | Minus | Multiply | Divide | Modulo | RegexMatch | RegexIMatch
        | RegexNotMatch | RegexNotIMatch | LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch | BitwiseAnd
        | BitwiseOr | BitwiseShiftRight | BitwiseShiftLeft | StringConcat | AtArrow | ArrowAt | Arrow | LongArrow => {
            Some(op.to_string())
        }
        // These are keywords.
        And | Or => None,
        // DataFusion parses these, and cannot compute them.
        HashArrow | HashLongArrow | AtAt | IntegerDivide | HashMinus | AtQuestion | Question | QuestionAnd
        | QuestionPipe | Colon => None,
    };
    for name in [NotEq, Modulo, NotILikeMatch, BitwiseXor, LongArrow].into_iter().filter_map(spelling) {
        assert!(LISTS.overloaded(Kind::Operator, &name).is_some(), "{name}");
    }
    assert!(LISTS.overloaded(Kind::Operator, "<=>").is_none());
}

/// Each planner turns some syntax into calls, which no list of names would see.
#[test]
fn datafusion_has_no_new_expression_planner() {
    let planners = SessionStateDefaults::default_expr_planners();
    let expected = "[CoreFunctionPlanner, NestedFunctionPlanner, FieldAccessPlanner, DatetimeFunctionPlanner, \
                    UnicodeFunctionPlanner, AggregateFunctionPlanner, WindowFunctionPlanner]";
    assert_eq!(format!("{planners:?}").replace(" {}", ""), expected);
}
