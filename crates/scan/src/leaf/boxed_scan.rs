//! `TableProvider::scan` without `#[async_trait]`.
//!
//! That attribute bounds the lifetimes of a method, and under any such bound the compiler forgets which types it has proved
//! `Send`. It then proves that again for all of `Expr` and the SQL syntax tree, which takes seconds for each method. So a
//! method of DataFusion's async traits only forwards to a plain one, which boxes the future. See journal/build-time.md.

/// Implements `TableProvider::scan` by a method with the same arguments, which returns a `BoxFuture`.
#[macro_export]
macro_rules! scan_by {
    ($method:ident) => {
        fn scan<'a: 'f, 'b: 'f, 'c: 'f, 'd: 'f, 'f>(
            &'a self,
            session: &'b dyn datafusion::catalog::Session,
            projection: Option<&'c Vec<usize>>,
            filters: &'d [datafusion::logical_expr::Expr],
            limit: Option<usize>,
        ) -> futures::future::BoxFuture<
            'f,
            datafusion::common::Result<std::sync::Arc<dyn datafusion::physical_plan::ExecutionPlan>>,
        > {
            self.$method(session, projection, filters, limit)
        }
    };
}
