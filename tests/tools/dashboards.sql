-- Queries of the kinds that Grafana's PostgreSQL data source and Metabase's driver send, written for this test. Each must
-- give PostgreSQL's answer.

-- Grafana asks for the version, and whether TimescaleDB is there.
SELECT current_setting('server_version_num')::int / 10000 >= 15, (SELECT extversion FROM pg_extension WHERE extname = 'timescaledb');

-- Its table picker leaves out a schema that is on the search path, which it takes apart in SQL.
SELECT CASE WHEN quote_ident(table_schema) IN (
           SELECT CASE WHEN trim(path[at]) = '"$user"' THEN user ELSE trim(path[at]) END
           FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
                                array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS at,
                string_to_array(current_setting('search_path'), ',') path)
       THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog', 'silt') ORDER BY 1;

-- Its column picker takes the chosen name apart again.
SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('shop.orders'), 1) = 2
           THEN quote_ident(table_schema) = (parse_ident('shop.orders'))[1] AND quote_ident(table_name) = (parse_ident('shop.orders'))[2]
           ELSE quote_ident(table_name) = 'shop.orders' END
ORDER BY ordinal_position;

-- A panel, after its macros have been expanded.
SELECT floor(extract(epoch FROM placed) / 3600)::bigint * 3600 AS "time", sum(amount) FROM shop.orders
WHERE placed BETWEEN '2025-01-01T00:00:00Z' AND '2025-01-05T00:00:00.5Z' GROUP BY 1 ORDER BY 1;

-- Metabase lists the tables, with their comments and whether their sizes are known.
SELECT n.nspname, c.relname, CASE c.relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' END, d.description, s.relid IS NOT NULL
FROM pg_catalog.pg_class AS c INNER JOIN pg_catalog.pg_namespace AS n ON c.relnamespace = n.oid
LEFT JOIN pg_catalog.pg_description AS d ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass
LEFT JOIN pg_stat_user_tables AS s ON n.nspname = s.schemaname AND c.relname = s.relname
WHERE n.nspname !~ '^pg_' AND n.nspname NOT IN ('information_schema', 'silt') AND c.relkind IN ('r', 'p', 'v', 'f', 'm') ORDER BY 1, 2;

-- It finds what its role may read.
SELECT t.name, pg_catalog.has_any_column_privilege(current_user, '"' || t.schema || '"."' || t.name || '"', 'select')
FROM (SELECT schemaname AS schema, tablename AS name FROM pg_catalog.pg_tables
      UNION SELECT schemaname, viewname FROM pg_catalog.pg_views
      UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t
WHERE t.schema = 'shop' AND pg_catalog.has_schema_privilege(current_user, t.schema, 'usage') ORDER BY 1;

-- It reads all the columns at once.
SELECT c.table_name, c.column_name, c.udt_name, c.ordinal_position - 1, k.column_name IS NOT NULL AS is_key,
       col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS text), CAST(c.table_name AS text)) AS regclass) AS oid), c.ordinal_position),
       (column_default IS NULL OR lower(column_default) = 'null') AND is_nullable = 'NO' AS is_required,
       column_default LIKE '%nextval(%' OR is_identity <> 'NO' AS is_numbered
FROM information_schema.columns AS c
LEFT JOIN (SELECT t.table_schema, t.table_name, u.column_name FROM information_schema.table_constraints t
           JOIN information_schema.key_column_usage u ON t.constraint_name = u.constraint_name AND t.table_schema = u.table_schema
           WHERE constraint_type = 'PRIMARY KEY') k
       ON c.table_schema = k.table_schema AND c.table_name = k.table_name AND c.column_name = k.column_name
WHERE c.table_schema IN ('shop') ORDER BY 1, 4;

-- It looks for foreign keys and enumerations, of which there are none.
SELECT count(*), (SELECT count(*) FROM pg_type WHERE oid IN (SELECT DISTINCT enumtypid FROM pg_enum))
FROM pg_constraint c JOIN pg_attribute own ON c.conrelid = own.attrelid JOIN pg_attribute other ON c.confrelid = other.attrelid
WHERE c.contype = 'f'::char AND own.attnum = ANY (c.conkey) AND other.attnum = ANY (c.confkey);

-- It samples values, unfolds JSON, and groups by week.
SELECT substring("shop"."customers"."name", 1, 1234), ("profile" #>> ARRAY['plan', 'tier']::text[])::text,
       ("profile" #>> (ARRAY['age'])::text[])::bigint
FROM "shop"."customers" ORDER BY 1 LIMIT 10000;
SELECT CAST(date_trunc('week', placed + INTERVAL '1 day') + INTERVAL '-1 day' AS date), count(*) FROM shop.orders GROUP BY 1 ORDER BY 1;
