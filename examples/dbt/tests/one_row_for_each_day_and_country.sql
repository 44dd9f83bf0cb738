select day, country from {{ ref('daily_revenue') }} group by day, country having count(*) > 1
