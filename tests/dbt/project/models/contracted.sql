{{ config(materialized='incremental', unique_key='id', on_schema_change='fail', contract={'enforced': true}) }}

select id, name::text as name, price from {{ ref('people') }}
