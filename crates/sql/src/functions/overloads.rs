//! Functions and operators that have PostgreSQL's signatures.
//!
//! While DataFusion builds the plan, a call is of an [`Overloads`], which only knows its result's type. Before
//! DataFusion's coercion, [`Overloads::resolve`] casts the arguments and puts the chosen overload's body in its place.
//! The choice cannot wait until later, because once constants are folded, `'1'::text` looks like the literal `'1'`.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{DFSchema, Result as DataFusionResult, ScalarValue, internal_err};
use datafusion::logical_expr::type_coercion::binary::type_union_resolution;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    TypeSignature, Volatility, cast, lit,
};
use itertools::Itertools;
use silt_core::error::{Near, SqlState};
use silt_core::{Error, Result};

use super::arithmetic::exact_scale;
use super::signature::{self, Type};
use super::{Call, Function, Nulls};
use crate::error::{FUNCTION_HINT, near, to_datafusion};
use crate::types::{NUMERIC, PgType};

/// How a call is written in SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A scalar, aggregate, window or table function.
    Function,
    /// One before its operand, or between two.
    Operator,
}

pub struct Overload {
    pub parameters: Vec<Type>,
    pub returns: Returns,
    pub(super) body: Body,
}

pub(super) enum Body {
    Kernel(Arc<ScalarUDF>),
    Inline(Box<dyn Fn(Vec<Expr>) -> Expr + Send + Sync>),
    /// DataFusion's operator.
    Native,
}

impl Overload {
    pub(super) fn kernel(&self) -> Option<&ScalarUDF> {
        if let Body::Kernel(function) = &self.body { Some(function) } else { None }
    }
}

/// The type of an overload's result. A bare `Array` or `Element` is that of the call's arguments.
#[derive(Clone, Copy)]
pub struct Returns {
    pub shown: Type,
    exactly: Option<fn(&[Argument<'_>]) -> DataType>,
    /// Whether the Arrow type is the same in every call.
    is_fixed: bool,
}

/// An argument while a call is planned.
#[derive(Clone)]
pub struct Argument<'a> {
    pub ty: DataType,
    /// As it was written, before any cast.
    pub literal: Option<&'a ScalarValue>,
}

impl From<Type> for Returns {
    fn from(shown: Type) -> Self {
        Self { shown, exactly: None, is_fixed: true }
    }
}

impl Returns {
    /// For a result whose Arrow type depends on the arguments, as a decimal's scale does, or that no [`Type`] names.
    pub const fn computed(shown: Type, exactly: fn(&[Argument<'_>]) -> DataType) -> Self {
        Self { shown, exactly: Some(exactly), is_fixed: false }
    }

    /// For a result that is always a decimal with these digits.
    pub const fn decimal<const PRECISION: u8, const SCALE: i8>() -> Self {
        Self { shown: Type::Numeric, exactly: Some(|_| DataType::Decimal128(PRECISION, SCALE)), is_fixed: true }
    }

    fn fixed(self) -> Option<DataType> {
        match self.exactly {
            Some(exactly) => self.is_fixed.then(|| exactly(&[])),
            None => self.shown.concrete().map(PgType::arrow),
        }
    }

    /// Unless its type is fixed, a kernel is told it by one more argument, a null, which the body does not see.
    pub(super) fn kernel(
        self,
        name: String,
        body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Arc<ScalarUDF> {
        // The lists are built once, and live as long as the process.
        let name = name.leak();
        match self.fixed() {
            Some(ty) => Function::udf(name, Nulls::Whenever, move |_| Some(ty.clone()), body),
            None => Function::udf(
                name,
                Nulls::Whenever,
                |types| types.last().copied().cloned(),
                move |call| body(&call.without_last_argument()),
            ),
        }
    }
}

/// All the overloads of one name.
pub struct Overloads {
    kind: Kind,
    name: &'static str,
    all: Vec<Arc<Overload>>,
    signature: Signature,
}

impl Overloads {
    pub(super) fn udf(kind: Kind, name: &'static str, all: Vec<Arc<Overload>>) -> Arc<ScalarUDF> {
        let signature = Signature::one_of(vec![TypeSignature::VariadicAny, TypeSignature::Nullary], Volatility::Stable);
        Arc::new(Self { kind, name, all, signature }.into())
    }

    pub fn of(function: &ScalarUDF) -> Option<&Self> {
        function.inner().downcast_ref()
    }

    pub fn has_native(&self) -> bool {
        self.all.iter().any(|overload| matches!(overload.body, Body::Native))
    }

    /// Whether these operands are for DataFusion's own operator. It is an error if no overload takes them.
    pub fn is_native(&self, operands: &[&Expr], schema: &DFSchema) -> DataFusionResult<bool> {
        let given: Vec<_> = operands.iter().map(|operand| argument(operand, schema)).try_collect()?;
        let chosen = self.choose(&given).map_err(|error| to_datafusion(error.with_near(landmark(operands))))?;
        Ok(matches!(chosen.body, Body::Native))
    }

    pub fn mentions_json(&self) -> bool {
        let mut types =
            self.all.iter().flat_map(|overload| overload.parameters.iter().chain([&overload.returns.shown]));
        types.any(|ty| matches!(ty, Type::Json | Type::Jsonb))
    }

    /// The parameter that each of these arguments is for, and the type of the result.
    pub fn signature_for(&self, exprs: &[Expr], schema: &DFSchema) -> DataFusionResult<(Vec<Type>, Type)> {
        let given: Vec<_> = exprs.iter().map(|expr| argument(expr, schema)).try_collect()?;
        let overload = self.choose(&given).map_err(to_datafusion)?;
        let parameters = signature::spread(&overload.parameters, given.len()).expect("it was chosen for these");
        Ok((parameters, overload.returns.shown))
    }

    /// The types that these arguments would be cast to, if an overload takes them.
    pub fn wanted_types(&self, exprs: &[Expr], schema: &DFSchema) -> Option<Vec<DataType>> {
        let given: Vec<_> = exprs.iter().map(|expr| argument(expr, schema).ok()).collect::<Option<_>>()?;
        Some(self.types(self.choose(&given).ok()?, &given).ok()?.0)
    }

    /// What to compute in place of a call.
    pub fn resolve(&self, exprs: Vec<Expr>, schema: &DFSchema) -> DataFusionResult<Expr> {
        let given: Vec<_> = exprs.iter().map(|expr| argument(expr, schema)).try_collect()?;
        let overload = self.choose(&given).map_err(to_datafusion)?;
        let (wanted, result) = self.types(overload, &given).map_err(to_datafusion)?;
        let casts = given.into_iter().zip(wanted).map(|(given, wanted)| (given.ty != wanted).then_some(wanted));
        let casts = casts.collect_vec();
        let cast_if_needed = |(expr, to): (Expr, Option<DataType>)| match to {
            Some(to) => cast(expr, to),
            None => expr,
        };
        let mut exprs = exprs.into_iter().zip(casts).map(cast_if_needed).collect_vec();
        match &overload.body {
            Body::Kernel(function) => {
                if overload.returns.fixed().is_none() {
                    exprs.push(lit(ScalarValue::try_new_null(&result)?));
                }
                Ok(function.call(exprs))
            }
            Body::Inline(body) => {
                let computed = body(exprs);
                Ok(if computed.get_type(schema)? == result { computed } else { cast(computed, result) })
            }
            Body::Native => Err(to_datafusion(Error::unsupported(format!("cast the operands of {}", self.name)))),
        }
    }

    fn choose(&self, arguments: &[Argument<'_>]) -> Result<&Overload> {
        let signatures = self.all.iter().map(|overload| &overload.parameters[..]);
        let types = arguments.iter().map(Argument::listed_type).collect_vec();
        let best = signature::best(signatures, &types, self.kind == Kind::Operator);
        let is_native = |&place: &usize| matches!(self.all[place].body, Body::Native);
        match best[..] {
            [] => Err(self.refusal(SqlState::UNDEFINED_FUNCTION, "does not exist", arguments)),
            [place] => Ok(&self.all[place]),
            [place, ..] if best.iter().all(is_native) => Ok(&self.all[place]),
            _ => Err(self.refusal(SqlState::AMBIGUOUS_FUNCTION, "is not unique", arguments)),
        }
    }

    /// The Arrow types that the arguments are cast to, and that of the result.
    fn types(&self, overload: &Overload, given: &[Argument<'_>]) -> Result<(Vec<DataType>, DataType)> {
        let parameters = signature::spread(&overload.parameters, given.len()).expect("it was chosen for these");
        let element = common_element(&parameters, given)
            .ok_or_else(|| self.refusal(SqlState::UNDEFINED_FUNCTION, "does not exist", given))?;
        let arrow = |ty: Type| match ty {
            Type::Array => DataType::new_list(element.clone(), true),
            Type::Element => element.clone(),
            _ => ty.concrete().unwrap_or(PgType::TEXT).arrow(),
        };
        let convert = |(&parameter, argument): (&Type, &Argument<'_>)| match (parameter, argument.listed_type()) {
            (Type::Numeric, _) => Ok(argument.as_numeric()),
            (Type::TextArray, Type::Array) if PgType::of(&argument.ty).base != PgType::TEXT.base => {
                Err(self.refusal(SqlState::UNDEFINED_FUNCTION, "does not exist", given))
            }
            (Type::Any, Type::Int4) => Ok(DataType::Int32),
            (Type::Any | Type::Record, given) if given != Type::Unknown => Ok(argument.ty.clone()),
            _ => Ok(arrow(parameter)),
        };
        let wanted: Vec<_> = parameters.iter().zip(given).map(convert).try_collect()?;
        let result = match overload.returns.exactly {
            Some(exactly) => {
                let cast = given.iter().zip(&wanted).map(|(given, ty)| Argument { ty: ty.clone(), ..*given });
                exactly(&cast.collect_vec())
            }
            None => arrow(overload.returns.shown),
        };
        Ok((wanted, result))
    }

    fn refusal(&self, code: SqlState, problem: &str, arguments: &[Argument<'_>]) -> Error {
        let name = self.name;
        let shown = |argument: &Argument<'_>| match argument.listed_type() {
            Type::Array => PgType::of(&argument.ty).to_string(),
            ty => ty.concrete().map_or_else(|| ty.to_string(), |ty| ty.to_string()),
        };
        let message = match (self.kind, &arguments.iter().map(shown).collect_vec()[..]) {
            (Kind::Operator, [left, right]) => format!("operator {problem}: {left} {name} {right}"),
            (Kind::Operator, types) => format!("operator {problem}: {name} {}", types.join(" ")),
            (Kind::Function, types) => format!("function {name}({}) {problem}", types.join(", ")),
        };
        Error::invalid(code, message).with_hint(match (self.kind, code) {
            (_, SqlState::AMBIGUOUS_FUNCTION) => {
                "Could not choose a best candidate. You might need to add explicit type casts."
            }
            (Kind::Function, _) => FUNCTION_HINT,
            (Kind::Operator, _) => {
                "No operator matches the given name and argument types. You might need to add explicit type casts."
            }
        })
    }
}

/// Where an operator was written: after the columns of its left operand, or before those of its right one.
fn landmark(operands: &[&Expr]) -> Option<Near> {
    let spans =
        |operand: &Expr| operand.column_refs().into_iter().filter_map(|column| column.spans.first()).collect_vec();
    let (right, left) = operands.split_last()?;
    let after_left =
        left.iter().flat_map(|left| spans(left)).max_by_key(|span| span.end).map(|it| near(it, true, false));
    after_left.or_else(|| spans(right).into_iter().min_by_key(|span| span.start).map(|it| near(it, false, true)))
}

fn argument<'a>(expr: &'a Expr, schema: &DFSchema) -> DataFusionResult<Argument<'a>> {
    Ok(Argument { ty: expr.get_type(schema)?, literal: expr.as_literal() })
}

impl Argument<'_> {
    fn listed_type(&self) -> Type {
        Type::of_argument(&self.ty, self.literal)
    }

    /// The type that holds its values as a `NUMERIC`. It is a decimal if they all have one scale.
    fn as_numeric(&self) -> DataType {
        match &self.ty {
            DataType::Decimal128(..) => self.ty.clone(),
            ty if ty.is_integer() => DataType::Decimal128(20, 0),
            _ => NUMERIC,
        }
    }
}

/// The type of element that a call's `Array`s and `Element`s share. It is text if none of them has a type.
fn common_element(parameters: &[Type], arguments: &[Argument<'_>]) -> Option<DataType> {
    let element = |(parameter, argument): (&Type, &Argument<'_>)| match (parameter, &argument.ty) {
        (Type::Array, DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)) => {
            Some(item.data_type().clone())
        }
        (Type::Element, ty) => match argument.listed_type() {
            Type::Unknown => None,
            Type::Int4 => Some(DataType::Int32),
            _ => Some(ty.clone()),
        },
        _ => None,
    };
    common_type(parameters.iter().zip(arguments).filter_map(element).collect())
}

fn common_type(mut elements: Vec<DataType>) -> Option<DataType> {
    elements.retain(|ty| !ty.is_null());
    let item_of = |ty: &DataType| if let DataType::List(item) = ty { Some(item.data_type().clone()) } else { None };
    let Some(widest) = elements.iter().map(Type::of).max() else { return Some(PgType::TEXT.arrow()) };
    match widest {
        _ if !elements.iter().all(|ty| Type::of(ty).converts_to(widest)) => None,
        Type::Array if !elements.iter().all_equal() => {
            Some(DataType::new_list(common_type(elements.iter().map(item_of).collect::<Option<_>>()?)?, true))
        }
        Type::Numeric if !elements.iter().map(exact_scale).all_equal_value().is_ok_and(|scale| scale.is_some()) => {
            Some(NUMERIC)
        }
        Type::Numeric | Type::Array | Type::Record => type_union_resolution(&elements),
        _ => widest.concrete().map(PgType::arrow),
    }
}

impl ScalarUDFImpl for Overloads {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> DataFusionResult<DataType> {
        internal_err!("return_field_from_args is used instead")
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> DataFusionResult<FieldRef> {
        let given = arguments.arg_fields.iter().zip(arguments.scalar_arguments);
        let given = given.map(|(field, &literal)| Argument { ty: field.data_type().clone(), literal }).collect_vec();
        let (_, result) =
            self.choose(&given).and_then(|overload| self.types(overload, &given)).map_err(to_datafusion)?;
        Ok(Arc::new(Field::new(self.name, result, true)))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> DataFusionResult<ColumnarValue> {
        internal_err!("no overload of {} was chosen", self.name)
    }
}

impl PartialEq for Overloads {
    fn eq(&self, other: &Self) -> bool {
        (self.kind, self.name) == (other.kind, other.name)
    }
}

impl Eq for Overloads {}

impl Hash for Overloads {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl fmt::Debug for Overloads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}
