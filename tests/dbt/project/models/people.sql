{{ config(materialized='table', indexes=[{'columns': ['id']}], event_time='updated_at') }}

select id, name::varchar({{ 20 * var('round') + 1 }}) as name, price::numeric(10, 3) as price, updated_at
from (select distinct on (id) * from {{ ref('changes') }} where round <= {{ var('round') }} order by id, round desc) as latest
where not is_deleted
