{{ config(materialized='incremental', incremental_strategy='microbatch', unique_key='id', event_time='updated_at', batch_size='day', begin='2027-01-01') }}

select * from {{ ref('people') }}
