{{ config(materialized='incremental', incremental_strategy='merge', unique_key='id', on_schema_change='sync_all_columns') }}

select id, name, {% if var('round') == 1 %} updated_at, id as rank {% else %} price, id * 0.5 as rank {% endif %}
from {{ ref('people') }}
