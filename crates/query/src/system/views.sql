-- As much of PostgreSQL's catalogs as psql, drivers and BI tools read. The fixed numbers are PostgreSQL's own:
-- 11 is the schema pg_catalog, 10 is the first role, 2 is a table's access method and 403 an index's.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, name AS nspname, owner_oid AS nspowner, acl::text[] AS nspacl FROM silt.schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT oid, name AS relname, schema_oid AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype, owner_oid AS relowner,
       (CASE kind WHEN 'table' THEN 2 WHEN 'key' THEN 403 ELSE 0 END)::oid AS relam, 0::oid AS reltablespace,
       0 AS relpages, -1::real AS reltuples, 0::oid AS reltoastrelid, kind = 'table' AND key IS NOT NULL AS relhasindex,
       false AS relisshared, CASE WHEN temporary THEN 't' ELSE 'p' END AS relpersistence,
       CASE kind WHEN 'table' THEN 'r' WHEN 'key' THEN 'i' ELSE 'v' END AS relkind, 0::smallint AS relchecks,
       false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
       false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
       acl::text[] AS relacl, options::text[] AS reloptions, NULL::text AS relpartbound
FROM silt.relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, name AS attname, type_oid AS atttypid, NULL::int AS attstattarget, typlen AS attlen,
       position AS attnum, 0 AS attndims, type_modifier AS atttypmod, typstorage AS attstorage, '' AS attcompression,
       NOT nullable AS attnotnull, default_value IS NOT NULL AS atthasdef,
       CASE identity WHEN 'ALWAYS' THEN 'a' WHEN 'BY DEFAULT' THEN 'd' ELSE '' END AS attidentity, '' AS attgenerated,
       false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0::oid AS attcollation, NULL::text[] AS attacl,
       NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM silt.columns JOIN pg_catalog.pg_type ON oid = type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT table_oid * 10000 + position AS oid, table_oid AS adrelid, position AS adnum, default_value AS adbin
FROM silt.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, table_oid AS indrelid, cardinality(key::smallint[])::smallint AS indnatts,
       cardinality(key::smallint[])::smallint AS indnkeyatts, true AS indisunique, false AS indnullsnotdistinct,
       true AS indisprimary, false AS indisexclusion, true AS indimmediate, false AS indisclustered,
       true AS indisvalid, true AS indisready, true AS indislive, false AS indisreplident, key::smallint[] AS indkey,
       NULL::text AS indexprs, NULL::text AS indpred
FROM silt.relations WHERE kind = 'key';

CREATE VIEW pg_catalog.pg_constraint AS
SELECT oid, name AS conname, schema_oid AS connamespace, 'p' AS contype, false AS condeferrable, false AS condeferred,
       true AS convalidated, table_oid AS conrelid, 0::oid AS contypid, oid AS conindid, 0::oid AS conparentid,
       0::oid AS confrelid, true AS conislocal, false AS conperiod, key::smallint[] AS conkey,
       NULL::smallint[] AS confkey
FROM silt.relations WHERE kind = 'key';

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, name AS typname, 11::oid AS typnamespace, 10::oid AS typowner, size_bytes AS typlen, 'b' AS typtype,
       CASE WHEN item_oid > 0 THEN 'A' ELSE 'U' END AS typcategory, true AS typisdefined, ',' AS typdelim,
       0::oid AS typrelid, item_oid AS typelem, array_oid AS typarray,
       CASE WHEN size_bytes < 0 THEN 'x' ELSE 'p' END AS typstorage, false AS typnotnull, 0::oid AS typbasetype,
       -1 AS typtypmod, 0 AS typndims, 0::oid AS typcollation, NULL::text AS typdefault
FROM silt.types;

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::oid, amname, amtype FROM (VALUES (2, 'silt', 't'), (403, 'hash', 'i')) v (oid, amname, amtype);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'c' AS datlocprovider,
       false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace, 'C' AS datcollate,
       'C' AS datctype, NULL::text AS daticulocale, NULL::text AS datlocale, NULL::text AS daticurules,
       NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner;

CREATE VIEW pg_catalog.pg_roles AS
SELECT oid, name AS rolname, superuser AS rolsuper, inherit AS rolinherit, create_roles AS rolcreaterole,
       false AS rolcreatedb, login AS rolcanlogin, false AS rolreplication, connection_limit AS rolconnlimit,
       '********' AS rolpassword, NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls
FROM silt.roles;

CREATE VIEW pg_catalog.pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, superuser AS usesuper, false AS userepl,
       false AS usebypassrls, '********' AS passwd, NULL::timestamptz AS valuntil
FROM silt.roles WHERE login;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT role_oid AS roleid, member_oid AS member, 10::oid AS grantor, false AS admin_option FROM silt.role_members;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, value AS setting, NULL::text AS unit FROM silt.settings;

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema AS schemaname, name AS tablename, pg_get_userbyid(owner_oid) AS tableowner,
       NULL::text AS tablespace, key IS NOT NULL AS hasindexes, false AS hasrules, false AS hastriggers,
       false AS rowsecurity
FROM silt.relations WHERE kind = 'table';

CREATE VIEW pg_catalog.pg_views AS
SELECT schema AS schemaname, name AS viewname, pg_get_userbyid(owner_oid) AS viewowner, definition
FROM silt.relations WHERE kind = 'view';

CREATE VIEW pg_catalog.pg_description AS
SELECT oid AS objoid, (CASE kind WHEN 'schema' THEN 2615 ELSE 1259 END)::oid AS classoid, position AS objsubid,
       comment AS description
FROM silt.comments;

CREATE VIEW pg_catalog.pg_range AS
SELECT 0::oid AS rngtypid, 0::oid AS rngsubtype, 0::oid AS rngmultitypid WHERE false;

CREATE VIEW pg_catalog.pg_enum AS
SELECT 0::oid AS oid, 0::oid AS enumtypid, 0::real AS enumsortorder, '' AS enumlabel WHERE false;

CREATE VIEW pg_catalog.pg_inherits AS
SELECT 0::oid AS inhrelid, 0::oid AS inhparent, 0 AS inhseqno WHERE false;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner
FROM pg_catalog.pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema AS table_schema, name AS table_name,
       CASE WHEN kind = 'view' THEN 'VIEW' WHEN temporary THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type
FROM silt.relations WHERE kind <> 'key';

CREATE VIEW information_schema.table_privileges AS
SELECT owner AS grantor, grantee, current_database() AS table_catalog, schema AS table_schema, name AS table_name,
       privilege AS privilege_type, 'NO' AS is_grantable
FROM silt.grants WHERE kind = 'relation';

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema AS table_schema, name AS table_name,
       definition AS view_definition
FROM silt.relations WHERE kind = 'view';

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, table_schema, table_name, c.name AS column_name,
       position::int AS ordinal_position, default_value AS column_default,
       CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
       CASE WHEN item_oid > 0 THEN 'ARRAY' ELSE format_type(type_oid, NULL) END AS data_type,
       CASE WHEN t.name = 'varchar' AND type_modifier > 0 THEN type_modifier - 4 END AS character_maximum_length,
       CASE t.name WHEN 'numeric' THEN (type_modifier - 4) / 65536 WHEN 'int2' THEN 16 WHEN 'int4' THEN 32
                   WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53 END AS numeric_precision,
       CASE WHEN t.name = 'numeric' THEN (type_modifier - 4) % 65536
            WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
       CASE WHEN t.name LIKE 'time%' OR t.name = 'interval' THEN coalesce(nullif(type_modifier, -1), 6)
       END AS datetime_precision, 'pg_catalog' AS udt_schema,
       t.name AS udt_name, CASE WHEN identity IS NULL THEN 'NO' ELSE 'YES' END AS is_identity,
       identity AS identity_generation, 'NEVER' AS is_generated
FROM silt.columns c JOIN silt.types t ON t.oid = type_oid;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, k.schema AS constraint_schema, k.name AS constraint_name,
       current_database() AS table_catalog, k.schema AS table_schema, t.name AS table_name,
       'PRIMARY KEY' AS constraint_type
FROM silt.relations k JOIN silt.relations t ON t.oid = k.table_oid WHERE k.kind = 'key';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, table_schema AS constraint_schema,
       k.name AS constraint_name, current_database() AS table_catalog, table_schema,
       table_name, c.name AS column_name, key_position::int AS ordinal_position
FROM silt.columns c JOIN silt.relations k ON k.table_oid = c.table_oid AND k.kind = 'key'
WHERE key_position IS NOT NULL;
