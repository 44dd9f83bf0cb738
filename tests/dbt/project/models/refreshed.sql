{{ config(materialized='materialized_view') }}

select id, count(*) as changes from {{ ref('appended') }} group by id
