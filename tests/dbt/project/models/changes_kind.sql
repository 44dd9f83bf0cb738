{{ config(materialized=['view', 'table', 'view'][var('round') - 1]) }}

select * from {{ ref('totals') }}
