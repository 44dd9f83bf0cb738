{{ config(materialized='materialized_view') }}

select id % 2 as half, count(*) as people, sum(price) as price from {{ ref('people') }} group by 1
