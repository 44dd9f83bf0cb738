{{ config(materialized='incremental', incremental_strategy='append') }}

select *, {{ [1.5, 1234.125, 7][var('round') - 1] }} as rate from {{ ref('people') }}
{% if is_incremental() %} where updated_at > (select max(updated_at) from {{ this }}) {% endif %}
