select
    games.game_id,
    games.title,
    count(*) as orders,
    (sum(sales.revenue_cents) / 100.0)::numeric(18, 2) as revenue
from {{ ref('sales') }} as sales
join {{ source('demo', 'games') }} as games on games.game_id = sales.game_id
group by games.game_id, games.title
