select count(*) as people, sum(price) as price from {{ ref('shouted') }}
