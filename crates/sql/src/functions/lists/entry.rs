//! The words in which a family's list is written.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::logical_expr::{AggregateUDF, Expr, ScalarUDF, WindowUDF};
use itertools::{Itertools, iproduct};
use silt_core::Result;

use crate::functions::Call;
use crate::functions::overloads::{Body, Kind, Overload, Returns};
use crate::functions::signature::Type;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// PostgreSQL has it, and it is compared with PostgreSQL's.
    Postgres,
    /// PostgreSQL lacks it. The text says what it does, for the documentation.
    Extension(&'static str),
    /// The planner may call it, and workers can find it, but the text of a query cannot name it.
    Internal,
    /// DataFusion has it, and Silt does not.
    Refused,
}

/// One of Silt's own functions, which a worker finds by its name.
pub enum Registered {
    Scalar(Arc<ScalarUDF>),
    Aggregate(Arc<AggregateUDF>),
    Window(Arc<WindowUDF>),
}

/// One family's entries.
pub struct List {
    pub family: &'static str,
    pub entries: Vec<ListEntry>,
    /// Pairs of source and target.
    pub casts: Vec<(Type, Type)>,
    pub type_names: Vec<&'static str>,
}

/// Wherever `names` is asked for, it holds one name, or several with spaces between them.
impl List {
    pub(super) fn of(family: &'static str, fill: fn(&mut Self)) -> Self {
        let mut list = Self { family, entries: Vec::new(), casts: Vec::new(), type_names: Vec::new() };
        fill(&mut list);
        list
    }

    pub(super) fn postgres(&mut self, names: &'static str) -> &mut ListEntry {
        self.add(Kind::Function, Standing::Postgres, names)
    }

    pub(super) fn extension(&mut self, names: &'static str, description: &'static str) -> &mut ListEntry {
        self.add(Kind::Function, Standing::Extension(description), names)
    }

    pub(super) fn internal(&mut self, names: &'static str) -> &mut ListEntry {
        self.add(Kind::Function, Standing::Internal, names)
    }

    pub(super) fn refused(&mut self, names: &'static str) {
        self.add(Kind::Function, Standing::Refused, names);
    }

    /// One of PostgreSQL's operators. It takes only the operands that its overloads name.
    pub(super) fn operator(&mut self, names: &'static str) -> &mut ListEntry {
        self.add(Kind::Operator, Standing::Postgres, names)
    }

    /// An operator that is another spelling of a function that this family has already listed.
    pub(super) fn operator_for(&mut self, name: &'static str, function: &str) {
        let listed = self.entries.iter().find(|entry| entry.names.contains(&function)).expect("it is listed first");
        let overloads = listed.overloads.clone();
        self.operator(name).overloads = overloads;
    }

    /// Allows a cast from each of the first types to each of the second. `types::convert` does the work.
    pub(super) fn casts(&mut self, from: &[Type], to: &[Type]) {
        self.casts.extend(iproduct!(from.iter().copied(), to.iter().copied()).filter(|(from, to)| from != to));
    }

    /// Names that a cast may give its target, in lower case and without a length or precision.
    pub(super) fn type_names(&mut self, names: &[&'static str]) {
        self.type_names.extend(names);
    }

    fn add(&mut self, kind: Kind, standing: Standing, names: &'static str) -> &mut ListEntry {
        let names = names.split_whitespace().collect();
        self.entries.push(ListEntry {
            kind,
            standing,
            names,
            target: None,
            is_planned: false,
            overloads: Vec::new(),
            registered: Vec::new(),
        });
        self.entries.last_mut().expect("one was just added")
    }
}

pub struct ListEntry {
    pub kind: Kind,
    pub standing: Standing,
    pub names: Vec<&'static str>,
    /// Its name in the registry, if that is another.
    pub(super) target: Option<&'static str>,
    pub(super) is_planned: bool,
    pub overloads: Vec<Arc<Overload>>,
    pub(super) registered: Vec<Registered>,
}

impl ListEntry {
    /// It is the function that the registry has under another name.
    pub(super) fn calls(&mut self, target: &'static str) -> &mut Self {
        self.target = Some(target);
        self
    }

    /// It need not be in the registry, because the planner respells each call, or makes the function for each query.
    pub(super) fn planned(&mut self) -> &mut Self {
        self.is_planned = true;
        self
    }

    /// Brings Silt's own scalar functions, which check their arguments themselves.
    pub(super) fn scalars(&mut self, functions: impl IntoIterator<Item = Arc<ScalarUDF>>) -> &mut Self {
        self.registered.extend(functions.into_iter().map(Registered::Scalar));
        self
    }

    /// Brings Silt's own aggregates.
    pub(super) fn aggregates(&mut self, functions: impl IntoIterator<Item = Arc<AggregateUDF>>) -> &mut Self {
        self.registered.extend(functions.into_iter().map(Registered::Aggregate));
        self
    }

    /// Brings Silt's own window functions.
    pub(super) fn windows(&mut self, functions: impl IntoIterator<Item = Arc<WindowUDF>>) -> &mut Self {
        self.registered.extend(functions.into_iter().map(Registered::Window));
        self
    }

    /// An overload that computes a batch. Its arguments arrive with the Arrow types of `parameters`.
    pub(super) fn kernel(
        &mut self,
        parameters: &[Type],
        returns: impl Into<Returns>,
        body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> &mut Self {
        let returns = returns.into();
        let name = format!("{}({})", self.names[0], parameters.iter().join(", "));
        let declared = parameters.to_vec();
        let function = returns.kernel(name, move |call| match call.with_typed_nulls(&declared)? {
            Some(typed) => body(&typed),
            None => body(call),
        });
        self.registered.push(Registered::Scalar(Arc::clone(&function)));
        self.overload(parameters, returns, Body::Kernel(function))
    }

    /// Like [`Self::kernel`], with one more overload for each of the `optional` parameters that may follow.
    pub(super) fn kernels(
        &mut self,
        required: &[Type],
        optional: &[Type],
        returns: impl Into<Returns> + Copy,
        body: fn(&Call) -> Result<ArrayRef>,
    ) -> &mut Self {
        for count in 0..=optional.len() {
            self.kernel(&[required, &optional[..count]].concat(), returns, body);
        }
        self
    }

    /// An overload that is a call of another function, such as one of DataFusion's that has been found to agree.
    pub(super) fn delegate(
        &mut self,
        parameters: &[Type],
        returns: impl Into<Returns>,
        function: Arc<ScalarUDF>,
    ) -> &mut Self {
        self.inline(parameters, returns, move |arguments| function.call(arguments))
    }

    /// An overload that is an expression over its arguments. The result is cast to the type that it `returns`.
    pub(super) fn inline(
        &mut self,
        parameters: &[Type],
        returns: impl Into<Returns>,
        body: impl Fn(Vec<Expr>) -> Expr + Send + Sync + 'static,
    ) -> &mut Self {
        self.overload(parameters, returns.into(), Body::Inline(Box::new(body)))
    }

    /// Overloads of an operator, for each of `left` with each of `right`, that stay DataFusion's operator in the plan,
    /// where scans and the optimiser understand it. `planner/typing/operands.rs` and `planner/typing/strict.rs` adapt those.
    pub(super) fn native(&mut self, left: &[Type], right: &[Type]) -> &mut Self {
        for (&left, &right) in iproduct!(left, right) {
            self.overload(&[left, right], Type::Any.into(), Body::Native);
        }
        self
    }

    /// Like [`Self::native`], for an operator before its operand.
    pub(super) fn native_prefix(&mut self, operands: &[Type]) -> &mut Self {
        for &operand in operands {
            self.overload(&[operand], Type::Any.into(), Body::Native);
        }
        self
    }

    fn overload(&mut self, parameters: &[Type], returns: Returns, body: Body) -> &mut Self {
        self.overloads.push(Arc::new(Overload { parameters: parameters.to_vec(), returns, body }));
        self
    }
}
