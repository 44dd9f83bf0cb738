//! Aggregates and window functions.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;

use super::List;
use crate::functions::aggregates::{buckets, collected, digest, first_in_order, offsets, statistics};
use crate::functions::overloads::Returns;
use crate::functions::signature::Type;
use crate::functions::{bins, bitmaps, decimal_keys, extremes, intervals, numeric, records, sliding, sum};
use crate::types::NUMERIC;

pub(super) fn list(list: &mut List) {
    list.postgres("sum avg").aggregates(sum::all());
    list.postgres("count min max bool_and bool_or bit_and bit_or bit_xor array_agg string_agg grouping");
    list.postgres("every").calls("bool_and");
    list.postgres(
        "stddev stddev_samp stddev_pop variance var_samp var_pop corr covar_samp covar_pop
         regr_slope regr_intercept regr_count regr_r2 regr_avgx regr_avgy regr_sxx regr_syy regr_sxy",
    )
    .aggregates(statistics::all());
    list.postgres("percentile_cont percentile_disc mode rollup cube").planned();
    list.postgres("row_number rank dense_rank percent_rank cume_dist first_value last_value");
    list.postgres("lag lead nth_value").windows(offsets::all());
    list.postgres("ntile").windows([buckets::ntile()]);
    list.extension("any_value", "One of the group's values that is not null.");
    list.extension(
        "arg_max max_by",
        "`arg_max(value, by)` is the value in a row with the greatest `by`. Rows whose `by` is null are passed over.",
    )
    .planned();
    list.extension("arg_min min_by", "The same for the least `by`.").planned();
    list.internal("first_in_order").aggregates([first_in_order::function()]);
    list.extension(
        "median",
        "The middle value, or the mean of the middle two. Of integers and plain `NUMERIC`s it is a float.",
    );
    list.extension("approx_distinct", "An estimate of `count(DISTINCT x)`, by HyperLogLog.");
    list.extension("approx_median approx_percentile_cont", "An estimate of a percentile, by t-digest.")
        .aggregates([digest::approx_percentile_cont()]);
    // DataFusion's `median` and its estimates of percentiles take any number but a plain `NUMERIC`.
    let taken =
        Returns::computed(Type::Any, |it| if it[0].ty == NUMERIC { DataType::Float64 } else { it[0].ty.clone() });
    list.internal("as_measured").inline(&[Type::Any], taken, |mut arguments| arguments.remove(0));
    list.internal("float_min float_max")
        .aggregates([&extremes::FLOAT_MIN, &extremes::FLOAT_MAX].map(|it| Arc::clone(it)));
    list.internal("sum_of_quotients avg_of_quotients")
        .aggregates([&numeric::SUM_OF_QUOTIENTS, &numeric::AVG_OF_QUOTIENTS].map(|it| Arc::clone(it)));
    list.internal("moving_bit_xor").aggregates([Arc::clone(&sliding::MOVING_BIT_XOR)]);
    list.internal("sign_bit signed_key").scalars([extremes::SIGN_BIT.clone(), extremes::SIGNED_KEY.clone()]);
    list.internal("bitmap_word bitmap_bit bitmap_count").scalars(bitmaps::all());
    list.internal("range_key threshold").scalars([decimal_keys::RANGE_KEY.clone(), decimal_keys::THRESHOLD.clone()]);
    list.internal("interval_key").scalars([intervals::INTERVAL_KEY.clone()]);
    list.internal("bin_of").scalars([bins::BIN_OF.clone()]);
    list.internal("joined with_separator joined_pairs percentile_of discrete_percentile_of mode_of total_in_order")
        .scalars(collected::all());
    list.internal("record record_is_null record_is_not_null").scalars(records::all());
    list.refused("mean var covar var_sample var_population quantile_cont approx_percentile_cont_with_weight");
}
