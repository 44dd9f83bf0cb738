-- Queries whose answers must be PostgreSQL's, on the schema of shop.sql.
SELECT 'shop.orders'::regclass, 'shop.orders'::regclass::text, 'shop."Visit Log"'::regclass || '!', 'pg_class'::regclass::oid;
SELECT 'int'::regtype, 'timestamptz'::regtype::text, 'varchar(3)[]'::regtype::oid, 1700::regtype, '{int,text}'::regtype[];
SELECT 'shop'::regnamespace, 'analyst'::regrole, 'array_in'::regproc::oid, 0::regclass, 7::regclass, pg_typeof(1259::regclass);
SELECT to_regclass('shop.orders_pkey'), to_regclass('shop.nothing'), to_regtype('nothing'), to_regrole('x'), to_regnamespace('x');
SELECT c.oid::regclass, relkind, relnatts, relhasindex, relhasrules, relacl, relreplident
FROM pg_class c WHERE relnamespace = 'shop'::regnamespace ORDER BY relname;
SELECT array_agg(oid::regclass ORDER BY relname), format('%s', min(oid)::regclass), coalesce(NULL, min(oid)::regclass)
FROM pg_class WHERE relname IN ('orders', 'customers');
SELECT t::text FROM (SELECT 'shop.orders'::regclass AS t UNION ALL SELECT 'shop.totals'::regclass) s ORDER BY 1;
SELECT attname, atttypid::regtype, attlen, atttypmod, attbyval, attalign, attstorage, attnotnull, atthasdef, attidentity, attcollation
FROM pg_attribute WHERE attrelid IN ('shop.orders'::regclass, 'shop.customers'::regclass) AND attnum > 0 ORDER BY attname;
SELECT indkey, indkey::text, indkey[0], indkey[1], array_lower(indkey, 1), indoption, pg_get_indexdef(indexrelid, 1, true)
FROM pg_index WHERE indrelid = 'shop.orders'::regclass;
SELECT n, indkey[n] FROM pg_index, generate_subscripts(indkey, 1) n WHERE indrelid = 'shop.orders'::regclass ORDER BY 1;
SELECT conname, conkey, pg_get_constraintdef(oid), tableoid::regclass FROM pg_constraint WHERE conrelid = 'shop.orders'::regclass;
SELECT adrelid::regclass::text, adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid::regclass::text LIKE 'shop.%' ORDER BY 1, 2;
SELECT typname, typlen, typbyval, typtype, typcategory, typelem, typarray, typinput, typoutput, typreceive, typsend, typalign
FROM pg_type WHERE typname IN ('bool', 'numeric', '_int8', 'jsonb', 'name', 'timestamptz', '_text') ORDER BY oid;
SELECT DISTINCT ev_class::regclass, refobjid::regclass, deptype FROM pg_depend d JOIN pg_rewrite r ON r.oid = objid
WHERE classid = 'pg_rewrite'::regclass AND ev_class = 'shop.totals'::regclass AND (refobjid <> ev_class OR deptype = 'i')
ORDER BY deptype;
SELECT objid::regclass::text, refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_sequence ON seqrelid = objid
WHERE refclassid = 'pg_class'::regclass AND classid = refclassid AND objid::regclass::text LIKE 'shop.%' ORDER BY 1;
SELECT sequencename, data_type, start_value, min_value, max_value FROM pg_sequences WHERE schemaname = 'shop' ORDER BY 1;
SELECT tablename, indexname FROM pg_indexes WHERE schemaname = 'shop' ORDER BY 1;
SELECT grantee::regrole, privilege_type FROM pg_class, aclexplode(relacl) WHERE relname = 'orders' ORDER BY grantee, 2;
SELECT acldefault('r', 10), acldefault('d', 10), option_name, option_value FROM pg_options_to_table('{a=b=c}');
SELECT count(*), max(tgname) FROM pg_trigger;
SELECT * FROM information_schema.tables WHERE table_schema = 'shop' ORDER BY table_name;
SELECT * FROM information_schema.columns WHERE table_schema = 'shop' ORDER BY table_name, ordinal_position;
SELECT * FROM information_schema.sequences WHERE sequence_schema = 'shop';
SELECT * FROM information_schema.table_constraints WHERE table_schema = 'shop' AND constraint_type <> 'CHECK' ORDER BY table_name;
SELECT * FROM information_schema.key_column_usage WHERE table_schema = 'shop' ORDER BY table_name, ordinal_position;
SELECT * FROM information_schema.constraint_column_usage WHERE table_schema = 'shop' ORDER BY table_name, column_name;
SELECT * FROM information_schema.role_table_grants WHERE table_name = 'orders' ORDER BY grantee, privilege_type;
SELECT * FROM information_schema.view_table_usage WHERE view_schema = 'shop';
SELECT relname[0], relname[2] FROM pg_class WHERE relname = 'orders' AND relkind OPERATOR(pg_catalog.=) ANY (ARRAY['r', 'v']);
SELECT ARRAY(SELECT t FROM (VALUES ('shop.orders'::regclass), ('pg_class'::regclass)) v(t) ORDER BY t), row_to_json(r)
FROM (SELECT 'shop.totals'::regclass AS t) r;
SELECT '{1}'::pg_catalog.int2[], 'a'::pg_catalog."char", 'b'::information_schema.sql_identifier, 1::pg_catalog."int4";
SELECT name, unit FROM pg_settings WHERE name IN ('TimeZone', 'DateStyle') ORDER BY 1;
