{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key=['id', 'day'], on_schema_change='append_new_columns') }}

select id, updated_at::date as day, name {% if var('round') > 1 %}, price {% endif %} from {{ ref('people') }}
