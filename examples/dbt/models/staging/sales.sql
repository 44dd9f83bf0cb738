select
    orders.order_id,
    orders.game_id,
    orders.country,
    orders.status,
    case when statuses.is_revenue then orders.amount_cents else 0 end as revenue_cents,
    orders.created_at,
    orders.updated_at
from {{ source('demo', 'orders') }} as orders
left join {{ ref('statuses') }} as statuses on statuses.status = orders.status
