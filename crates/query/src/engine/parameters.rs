//! Gives each parameter [one type](crate::planner::first_types) before its value is put in its places.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use silt_core::Result;
use silt_core::catalog::Catalog;
use silt_exec::settings::QuerySettings;
use silt_sql::types::Parameter;

use super::Engine;
use crate::planner::{self, ParameterTypes, Relations, repeated_untyped};
use crate::request::{Query, StatementClause};
use crate::rights::Rights;

impl Engine {
    /// What [`Self::parameter_types`] has found for this text, if it still holds.
    pub fn kept_parameter_types(
        &self,
        sql: &str,
        parameters: &[Parameter],
        settings: &QuerySettings,
        catalog: &Catalog,
    ) -> Option<Arc<ParameterTypes>> {
        self.0.plan_cache.types.find(sql, parameters, settings, Some(catalog))
    }

    /// The types of the untyped parameters of a write, which has the text and the scope of `statement`, and changes `target`.
    pub fn parameter_types(
        &self,
        mut statement: Query,
        target: Option<ast::ObjectName>,
        clauses: Vec<StatementClause>,
    ) -> BoxFuture<'_, Result<Arc<ParameterTypes>>> {
        Box::pin(async move {
            let (engine, role) = (self.clone(), statement.settings.role);
            let finding = Box::pin(async move {
                Rights::of(&mut statement, &engine.0.log).await?;
                let Query { sql, parameters, settings, scope } = &statement;
                let state = engine.0.sessions.for_query(settings);
                let relations = Relations::new(engine.sources(), &state, settings, scope.as_ref());
                target.iter().for_each(|target| relations.note_named(target));
                engine.find_types(sql.text().map(|text| &**text), &clauses, parameters, &relations)
            });
            let account = self.0.memory.new_account();
            self.0.threads.spawn_small(role, async move { account.run(finding).await }).await
        })
    }

    /// The parameters of a query, with a type for each that needs one. Those of a write's query have got theirs from the whole write.
    pub(super) fn with_types<'a>(
        &self,
        sql: Option<&str>,
        query: &ast::Query,
        parameters: &'a [Parameter],
        relations: &Relations<'_>,
    ) -> Result<Cow<'a, [Parameter]>> {
        let mut typed = Cow::Borrowed(parameters);
        if parameters.iter().any(Parameter::is_untyped)
            && !relations.is_in_write()
            && !repeated_untyped([query], parameters).is_empty()
        {
            let kept = |sql| self.0.plan_cache.types.find(sql, parameters, relations.settings, relations.catalog());
            let types = match sql.and_then(kept) {
                Some(types) => types,
                None => self.find_types(sql, &[query.clone().into()], parameters, relations)?,
            };
            types.give_to(typed.to_mut());
        }
        Ok(typed)
    }

    fn find_types(
        &self,
        sql: Option<&str>,
        clauses: &[StatementClause],
        parameters: &[Parameter],
        relations: &Relations<'_>,
    ) -> Result<Arc<ParameterTypes>> {
        let types = Arc::new(planner::stoppable(|| planner::first_types(clauses, parameters, relations))?);
        sql.into_iter().for_each(|sql| self.0.plan_cache.types.keep(sql, parameters, relations, Arc::clone(&types)));
        Ok(types)
    }
}
