{{ config(materialized='ephemeral') }}

select * from {{ ref('people') }} where price is not null
