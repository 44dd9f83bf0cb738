{{ config(materialized='incremental', incremental_strategy='merge', unique_key=['day', 'country']) }}

select
    created_at::date as day,
    country,
    count(*) as orders,
    sum(revenue_cents) as revenue_cents,
    max(updated_at) as updated_at
from {{ ref('sales') }}
{% if is_incremental() %}
-- Only the days in which an order has changed are summed again. The extra hour is for changes that arrived late.
where created_at::date in (
    select created_at::date from {{ ref('sales') }}
    where updated_at > (select max(updated_at) - interval '1 hour' from {{ this }})
)
{% endif %}
group by 1, 2
