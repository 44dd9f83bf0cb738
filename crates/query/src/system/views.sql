-- The queries of those relations of pg_catalog and information_schema that have rows. Each gives only the columns that say
-- something: see catalogs.rs. The fixed numbers are PostgreSQL's own: 11 is the schema pg_catalog, 10 is the first role, 405
-- is the access method `hash`, and 1663 is the default tablespace. A primary key has the OID of its index.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, name AS nspname, owner_oid AS nspowner, acl::text[] AS nspacl FROM silt.schemas;

CREATE VIEW pg_catalog.pg_default_acl AS
SELECT oid, creator_oid AS defaclrole, coalesce(schema_oid, 0) AS defaclnamespace,
       CASE kind WHEN 'schema' THEN 'n' ELSE 'r' END AS defaclobjtype, acl::text[] AS defaclacl
FROM silt.default_privileges;

CREATE VIEW pg_catalog.pg_class AS
SELECT oid, name AS relname, schema_oid AS relnamespace, owner_oid AS relowner,
       CASE kind WHEN 'key' THEN 405 ELSE 0 END AS relam, coalesce(estimated_rows, -1) AS reltuples,
       kind = 'table' AND key IS NOT NULL AS relhasindex, CASE WHEN temporary THEN 't' ELSE 'p' END AS relpersistence,
       CASE kind WHEN 'table' THEN 'r' WHEN 'key' THEN 'i' WHEN 'sequence' THEN 'S' WHEN 'view' THEN 'v' ELSE 'm' END AS relkind,
       "columns" AS relnatts, checks AS relchecks, kind IN ('view', 'materialized view') AS relhasrules, true AS relispopulated,
       CASE WHEN kind IN ('table', 'materialized view') THEN 'd' ELSE 'n' END AS relreplident, acl::text[] AS relacl, options::text[] AS reloptions,
       row_security AS relrowsecurity, forces_row_security AS relforcerowsecurity
FROM silt.relations;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT table_oid AS attrelid, c.name AS attname, type_oid AS atttypid, -1 AS attstattarget, size_bytes AS attlen,
       position AS attnum, CASE category WHEN 'A' THEN 1 ELSE 0 END AS attndims, -1 AS attcacheoff,
       type_modifier AS atttypmod, size_bytes IN (1, 2, 4, 8) AS attbyval, alignment AS attalign, storage AS attstorage,
       NOT nullable AS attnotnull, default_value IS NOT NULL AS atthasdef,
       CASE identity WHEN 'ALWAYS' THEN 'a' WHEN 'BY DEFAULT' THEN 'd' ELSE '' END AS attidentity, true AS attislocal,
       collation_oid AS attcollation
FROM silt.types t JOIN silt.columns c ON t.oid = type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT default_oid AS oid, table_oid AS adrelid, position AS adnum, default_value AS adbin
FROM silt.columns WHERE table_kind = 'table' AND default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, table_oid AS indrelid, "columns" AS indnatts, "columns" AS indnkeyatts, true AS indisunique,
       true AS indisprimary, true AS indimmediate, true AS indisvalid, true AS indisready, true AS indislive,
       key::smallint[] AS indkey, zeros::bigint[] AS indcollation, zeros::bigint[] AS indclass,
       zeros::smallint[] AS indoption
FROM (SELECT *, regexp_replace(key, '[0-9]+', '0', 'g') AS zeros FROM silt.relations WHERE kind = 'key') k;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT oid, name AS conname, schema_oid AS connamespace, 'p' AS contype, true AS convalidated, table_oid AS conrelid,
       oid AS conindid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal,
       true AS connoinherit, key::smallint[] AS conkey, NULL::text AS conbin
FROM silt.relations WHERE kind = 'key'
UNION ALL
SELECT oid, name, schema_oid, 'c', validated, table_oid, 0, ' ', ' ', ' ', true, false, "columns"::smallint[], definition
FROM silt.constraints WHERE enforced;

CREATE VIEW pg_catalog.pg_policy AS
SELECT oid, name AS polname, table_oid AS polrelid, 'r' AS polcmd, permissive AS polpermissive, role_oids::bigint[] AS polroles,
       "condition" AS polqual
FROM silt.policies;

CREATE VIEW pg_catalog.pg_policies AS
SELECT schema AS schemaname, table_name AS tablename, name AS policyname,
       CASE WHEN permissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive, roles::text[] AS roles, 'SELECT' AS cmd,
       "condition" AS qual
FROM silt.policies;

CREATE VIEW pg_catalog.pg_sequence AS
SELECT oid AS seqrelid, type_oid AS seqtypid, start_value AS seqstart, increment_by AS seqincrement, max_value AS seqmax,
       min_value AS seqmin, 1 AS seqcache
FROM silt.sequences;

CREATE VIEW pg_catalog.pg_rewrite AS
SELECT oid, '_RETURN' AS rulename, oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead, '<>' AS ev_qual,
       definition AS ev_action
FROM silt.relations WHERE kind IN ('view', 'materialized view') AND schema NOT IN ('pg_catalog', 'information_schema');

CREATE VIEW pg_catalog.pg_depend AS
SELECT class_oid AS classid, oid AS objid, on_class_oid AS refclassid, on_oid AS refobjid, on_position AS refobjsubid,
       kind AS deptype
FROM silt.dependencies;

CREATE VIEW pg_catalog.pg_description AS
SELECT oid AS objoid, CASE kind WHEN 'schema' THEN 2615 ELSE 1259 END AS classoid, position AS objsubid,
       comment AS description
FROM silt.comments;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, name AS typname, 11 AS typnamespace, 10 AS typowner, size_bytes AS typlen, size_bytes IN (1, 2, 4, 8) AS typbyval,
       CASE WHEN category IN ('P', 'X') THEN 'p' ELSE 'b' END AS typtype, category AS typcategory,
       preferred AS typispreferred, true AS typisdefined, ',' AS typdelim, item_oid AS typelem, array_oid AS typarray,
       input_oid AS typinput, output_oid AS typoutput, receive_oid AS typreceive, send_oid AS typsend, alignment AS typalign,
       storage AS typstorage, -1 AS typtypmod, collation_oid AS typcollation
FROM silt.types;

CREATE VIEW pg_catalog.pg_proc AS
SELECT oid, name AS proname, 11 AS pronamespace, 10 AS proowner, 12 AS prolang, 1 AS procost,
       CASE WHEN is_aggregate THEN 'a' ELSE 'f' END AS prokind, 's' AS provolatile, 's' AS proparallel,
       cardinality(argument_oids::bigint[]) AS pronargs, result_oid AS prorettype, argument_oids::bigint[] AS proargtypes,
       name AS prosrc
FROM silt.routines;

CREATE VIEW pg_catalog.pg_language AS
SELECT 12 AS oid, 'internal' AS lanname, 10 AS lanowner;

CREATE VIEW pg_catalog.pg_am AS
SELECT 405 AS oid, 'hash' AS amname, 'i' AS amtype;

CREATE VIEW pg_catalog.pg_collation AS
SELECT oid, collname, 11 AS collnamespace, 10 AS collowner, collprovider, true AS collisdeterministic, -1 AS collencoding,
       nullif(collname, 'default') AS collcollate, nullif(collname, 'default') AS collctype
FROM (VALUES (100, 'default', 'd'), (950, 'C', 'c'), (951, 'POSIX', 'c')) v (oid, collname, collprovider);

CREATE VIEW pg_catalog.pg_extension AS
SELECT 13002 AS oid, 'silt' AS extname, 10 AS extowner, 11 AS extnamespace, '1.0' AS extversion;

CREATE VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, name AS datname, owner_oid AS datdba, 6 AS encoding, 'c' AS datlocprovider, true AS datallowconn,
       -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate, 'C' AS datctype, acl::text[] AS datacl
FROM silt.databases;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663 AS oid, 'pg_default' AS spcname, 10 AS spcowner;

-- No catalog shows anything of a password, so every role may read all of these.
CREATE VIEW pg_catalog.pg_authid AS
SELECT oid, name AS rolname, superuser AS rolsuper, inherit AS rolinherit, create_roles AS rolcreaterole,
       login AS rolcanlogin, connection_limit AS rolconnlimit, bypass_rls AS rolbypassrls
FROM silt.roles;

CREATE VIEW pg_catalog.pg_roles AS
SELECT oid, rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolconnlimit,
       '********' AS rolpassword, rolbypassrls
FROM pg_catalog.pg_authid;

CREATE VIEW pg_catalog.pg_user AS
SELECT name AS usename, oid AS usesysid, false AS usecreatedb, superuser AS usesuper, false AS userepl,
       bypass_rls AS usebypassrls, '********' AS passwd
FROM silt.roles WHERE login;

CREATE VIEW pg_catalog.pg_shadow AS
SELECT usename, usesysid, usecreatedb, usesuper, userepl, usebypassrls FROM pg_catalog.pg_user;

CREATE VIEW pg_catalog.pg_group AS
SELECT name AS groname, oid AS grosysid, ARRAY(SELECT member_oid FROM silt.role_members WHERE role_oid = oid) AS grolist
FROM silt.roles WHERE NOT login;

CREATE VIEW pg_catalog.pg_auth_members AS
SELECT role_oid AS roleid, member_oid AS member, 10 AS grantor FROM silt.role_members;

CREATE VIEW pg_catalog.pg_settings AS
SELECT CASE name WHEN 'datestyle' THEN 'DateStyle' WHEN 'intervalstyle' THEN 'IntervalStyle' WHEN 'timezone' THEN 'TimeZone'
                 ELSE name END AS name,
       value AS setting, 'user' AS context, CASE WHEN value IN ('on', 'off') THEN 'bool' ELSE 'string' END AS vartype,
       CASE WHEN value = default_value THEN 'default' ELSE 'session' END AS source, default_value AS boot_val,
       default_value AS reset_val, false AS pending_restart
FROM silt.settings WHERE name NOT IN ('is_superuser', 'role', 'session_authorization');

CREATE VIEW pg_catalog.pg_tables AS
SELECT schema AS schemaname, name AS tablename, pg_get_userbyid(owner_oid) AS tableowner, key IS NOT NULL AS hasindexes,
       false AS hasrules, false AS hastriggers, row_security AS rowsecurity
FROM silt.relations WHERE kind = 'table';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schema AS schemaname, name AS matviewname, pg_get_userbyid(owner_oid) AS matviewowner, false AS hasindexes,
       true AS ispopulated, definition
FROM silt.relations WHERE kind = 'materialized view';

CREATE VIEW pg_catalog.pg_views AS
SELECT schema AS schemaname, name AS viewname, pg_get_userbyid(owner_oid) AS viewowner, definition
FROM silt.relations WHERE kind = 'view';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT k.schema AS schemaname, t.name AS tablename, k.name AS indexname, pg_get_indexdef(k.oid) AS indexdef
FROM silt.relations k JOIN silt.relations t ON t.oid = k.table_oid WHERE k.kind = 'key';

CREATE VIEW pg_catalog.pg_sequences AS
SELECT s.schema AS schemaname, s.name AS sequencename, pg_get_userbyid(owner_oid) AS sequenceowner, type_oid AS data_type,
       start_value, min_value, max_value, increment_by, false AS cycle, 1 AS cache_size,
       CASE WHEN is_called THEN last_value END AS last_value
FROM silt.sequences s JOIN silt.relations r ON r.oid = s.oid;

-- A counter that Silt does not keep is null.
CREATE VIEW pg_catalog.pg_stat_all_tables AS
SELECT r.oid AS relid, r.schema AS schemaname, r.name AS relname, live_rows AS n_live_tup, dead_rows AS n_dead_tup
FROM silt.relations r LEFT JOIN silt.tables t ON t.oid = r.oid WHERE kind = 'table';

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT * FROM pg_catalog.pg_stat_all_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema', 'silt');

CREATE VIEW pg_catalog.pg_statio_user_tables AS
SELECT oid AS relid, schema AS schemaname, name AS relname
FROM silt.relations WHERE kind = 'table' AND schema NOT IN ('pg_catalog', 'information_schema', 'silt');

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
SELECT t.oid AS relid, k.oid AS indexrelid, k.schema AS schemaname, t.name AS relname, k.name AS indexrelname
FROM silt.relations k JOIN silt.relations t ON t.oid = k.table_oid WHERE k.kind = 'key';

CREATE VIEW pg_catalog.pg_stat_database AS
SELECT 1 AS datid, current_database() AS datname;

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT 1 AS datid, current_database() AS datname, pid, login_oid AS usesysid, login AS usename, application_name,
       client_addr, client_port, connected_at AS backend_start, transaction_started_at AS xact_start,
       query_started_at AS query_start, state_changed_at AS state_change, state, query, 'client backend' AS backend_type
FROM silt.sessions;

CREATE VIEW information_schema.information_schema_catalog_name AS
SELECT current_database() AS catalog_name;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, pg_get_userbyid(owner_oid) AS schema_owner
FROM silt.schemas WHERE has_schema_privilege(oid, 'USAGE, CREATE');

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, schema AS table_schema, name AS table_name,
       CASE WHEN kind = 'view' THEN 'VIEW' WHEN temporary THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
       CASE WHEN kind = 'table' AND oid >= 16384 THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM silt.relations WHERE kind IN ('table', 'view') AND accessible;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schema AS table_schema, name AS table_name, definition AS view_definition,
       'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into, 'NO' AS is_trigger_updatable,
       'NO' AS is_trigger_deletable, 'NO' AS is_trigger_insertable_into
FROM silt.relations WHERE kind = 'view' AND accessible;

CREATE VIEW information_schema.view_table_usage AS
SELECT current_database() AS view_catalog, v.schema AS view_schema, v.name AS view_name, current_database() AS table_catalog,
       t.schema AS table_schema, t.name AS table_name
FROM silt.dependencies d JOIN silt.relations v ON v.oid = d.oid JOIN silt.relations t ON t.oid = d.on_oid
WHERE d.class_oid = 'pg_rewrite'::regclass AND d.kind = 'n' AND t.accessible;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, table_schema, table_name, c.name AS column_name, c.position AS ordinal_position,
       default_value AS column_default, CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable,
       CASE category WHEN 'A' THEN 'ARRAY' ELSE format_type(c.type_oid, NULL) END AS data_type,
       CASE WHEN t.name IN ('varchar', 'bpchar') AND type_modifier > 0 THEN type_modifier - 4 END AS character_maximum_length,
       CASE WHEN t.name IN ('varchar', 'bpchar') AND type_modifier > 0 THEN 4 * (type_modifier - 4)
            WHEN t.name IN ('text', 'varchar', 'bpchar') THEN 1073741824 END AS character_octet_length,
       CASE t.name WHEN 'numeric' THEN (nullif(type_modifier, -1) - 4) / 65536 WHEN 'int2' THEN 16 WHEN 'int4' THEN 32
                   WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53 END AS numeric_precision,
       CASE WHEN t.name = 'numeric' THEN 10 WHEN t.name IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
       END AS numeric_precision_radix,
       CASE WHEN t.name = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536
            WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
       CASE WHEN t.name = 'date' THEN 0 WHEN category IN ('D', 'T') THEN coalesce(nullif(type_modifier, -1), 6)
       END AS datetime_precision,
       current_database() AS udt_catalog, 'pg_catalog' AS udt_schema, t.name AS udt_name, c.position::text AS dtd_identifier,
       'NO' AS is_self_referencing, CASE WHEN c.identity IS NULL THEN 'NO' ELSE 'YES' END AS is_identity,
       c.identity AS identity_generation, start_value::text AS identity_start, increment_by::text AS identity_increment,
       max_value::text AS identity_maximum, min_value::text AS identity_minimum, 'NO' AS identity_cycle,
       'NEVER' AS is_generated, CASE WHEN table_kind = 'table' AND c.table_oid >= 16384 THEN 'YES' ELSE 'NO' END AS is_updatable
FROM silt.types t JOIN silt.columns c ON t.oid = c.type_oid
LEFT JOIN silt.sequences s ON s.table_oid = c.table_oid AND s.position = c.position AND s.identity IS NOT NULL
WHERE table_kind IN ('table', 'view') AND accessible;

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, s.schema AS sequence_schema, s.name AS sequence_name,
       format_type(type_oid, NULL) AS data_type, CASE type_oid WHEN 21 THEN 16 WHEN 23 THEN 32 ELSE 64 END AS numeric_precision,
       2 AS numeric_precision_radix, 0 AS numeric_scale, start_value::text, min_value::text AS minimum_value,
       max_value::text AS maximum_value, increment_by::text AS increment, 'NO' AS cycle_option
FROM silt.sequences s JOIN silt.relations r ON r.oid = s.oid WHERE identity IS NULL AND accessible;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, k.schema AS constraint_schema, k.name AS constraint_name,
       current_database() AS table_catalog, k.schema AS table_schema, t.name AS table_name, 'PRIMARY KEY' AS constraint_type,
       'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM silt.relations k JOIN silt.relations t ON t.oid = k.table_oid WHERE k.kind = 'key' AND k.accessible
UNION ALL
SELECT current_database(), schema, name, current_database(), schema, table_name, kind, 'NO', 'NO',
       CASE WHEN enforced THEN 'YES' ELSE 'NO' END
FROM silt.constraints WHERE accessible;

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, schema AS constraint_schema, name AS constraint_name,
       '(' || definition || ')' AS check_clause
FROM silt.constraints WHERE enforced AND accessible;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, table_schema AS constraint_schema, k.name AS constraint_name,
       current_database() AS table_catalog, table_schema, table_name, c.name AS column_name, key_position AS ordinal_position
FROM silt.columns c JOIN silt.relations k ON k.table_oid = c.table_oid AND k.kind = 'key'
WHERE table_kind = 'table' AND key_position IS NOT NULL AND k.accessible;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT * FROM information_schema.key_column_usage;

CREATE VIEW information_schema.constraint_table_usage AS
SELECT * FROM information_schema.table_constraints WHERE constraint_type = 'PRIMARY KEY';

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(owner_oid) AS grantor, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(grantee) END AS grantee,
       current_database() AS table_catalog, schema AS table_schema, name AS table_name, privilege_type,
       CASE grantee WHEN owner_oid THEN 'YES' ELSE 'NO' END AS is_grantable,
       CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM silt.relations, aclexplode(coalesce(acl::text[], acldefault('r', owner_oid)))
WHERE kind IN ('table', 'view') AND accessible;

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges;

CREATE VIEW information_schema.column_privileges AS
SELECT grantor, grantee, table_catalog, p.table_schema, p.table_name, c.name AS column_name, privilege_type, is_grantable
FROM information_schema.table_privileges p JOIN silt.columns c ON c.table_schema = p.table_schema AND c.table_name = p.table_name
WHERE privilege_type IN ('SELECT', 'INSERT', 'UPDATE', 'REFERENCES');

CREATE VIEW information_schema.enabled_roles AS
SELECT name AS role_name FROM silt.roles WHERE pg_has_role(oid, 'USAGE');

CREATE VIEW information_schema.applicable_roles AS
SELECT pg_get_userbyid(member_oid) AS grantee, pg_get_userbyid(role_oid) AS role_name, 'NO' AS is_grantable
FROM silt.role_members WHERE pg_has_role(member_oid, 'USAGE');

CREATE VIEW information_schema.routines AS
SELECT current_database() AS specific_catalog, 'pg_catalog' AS specific_schema, name || '_' || oid AS specific_name,
       current_database() AS routine_catalog, 'pg_catalog' AS routine_schema, name AS routine_name,
       CASE WHEN NOT is_aggregate THEN 'FUNCTION' END AS routine_type, format_type(result_oid, NULL) AS data_type
FROM silt.routines;

CREATE VIEW information_schema.character_sets AS
SELECT 'UTF8' AS character_set_name, 'UCS' AS character_repertoire, 'UTF8' AS form_of_use,
       current_database() AS default_collate_catalog;
