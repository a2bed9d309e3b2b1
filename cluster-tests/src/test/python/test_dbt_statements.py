"""The kinds of statement that dbt's PostgreSQL adapter sends through psycopg2. The adapter itself does not run here."""

import psycopg2
import pytest


@pytest.fixture
def run_sql():
    connection = psycopg2.connect(application_name="dbt")

    def run_in_transaction(sql):
        with connection, connection.cursor() as cursor:
            cursor.execute('/* {"app": "dbt"} */ ' + sql)
            return cursor.fetchall() if cursor.description else None

    yield run_in_transaction
    connection.close()


def test_table_model_is_rebuilt_under_a_dependent_view(run_sql, schema):
    run_sql("create table model as (select 1 as id); create view report as (select * from model)")
    assert run_sql(f"""
        select distinct dependent.relname, referenced.relname
        from pg_rewrite rule
        join pg_class dependent on dependent.oid = rule.ev_class
        join pg_depend dependency on dependency.objid = rule.oid and dependency.refobjid != dependent.oid
        join pg_class referenced on referenced.oid = dependency.refobjid
        where dependent.relnamespace = '{schema}'::regnamespace
    """) == [("report", "model")]

    run_sql(f"""
        create table "gangway"."{schema}"."model__dbt_tmp" as (with source as (select 2 as id) select * from source);
        alter table "gangway"."{schema}"."model" rename to "model__dbt_backup";
        alter table "gangway"."{schema}"."model__dbt_tmp" rename to "model";
        comment on table "gangway"."{schema}"."model" is $dbt_comment_literal_block$It's new$dbt_comment_literal_block$;
    """)
    assert run_sql("select * from report") == [(1,)]

    run_sql(f'drop table if exists "gangway"."{schema}"."model__dbt_backup" cascade')
    assert run_sql("select id, obj_description('model'::regclass) from model") == [(2, "It's new")]
    assert run_sql(f"""
        select tablename, 'table' from pg_tables where schemaname ilike '{schema}'
        union all select viewname, 'view' from pg_views where schemaname ilike '{schema}'
        union all select matviewname, 'materialized_view' from pg_matviews where schemaname ilike '{schema}'
    """) == [("model", "table")]


def test_incremental_model_and_snapshot_merge_from_a_temporary_table(run_sql):
    run_sql("create table model as (select * from (values (1, 'old'), (2, 'old')) v (id, state))")
    run_sql("create temporary table model__dbt_tmp as (select * from (values (2, 'new'), (3, 'new')) v (id, state))")
    assert run_sql("""
        select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
        from INFORMATION_SCHEMA.columns where table_name = 'model__dbt_tmp' order by ordinal_position
    """) == [("id", "integer", None, 32, 0), ("state", "text", None, None, None)]

    run_sql("""
        delete from model where (id) in (select distinct id from model__dbt_tmp);
        insert into model ("id", "state") (select "id", "state" from model__dbt_tmp);
        update model set state = 'closed' from model__dbt_tmp as source where source.id::text = (model.id + 2)::text;
    """)
    assert run_sql("select * from model order by id") == [(1, "closed"), (2, "new"), (3, "new")]


def test_grants_are_listed(run_sql, schema):
    run_sql(f"create schema if not exists {schema}; create table model (id int); grant select on model to admin")
    assert run_sql(f"""
        select grantee, privilege_type from "gangway".INFORMATION_SCHEMA.role_table_grants
        where grantor = current_role and grantee != current_role and table_schema = '{schema}'
    """) == [("admin", "SELECT")]


def test_pre_hook_chooses_the_distribution_key_of_one_model(run_sql):
    run_sql("""
        set local gangway.distributed_by = 'id';
        create table keyed as (select 1 as id, 'a' as state);
        create materialized view if not exists "keyed_view" as select * from keyed;
    """)
    run_sql("create table unkeyed as (select 'a' as state)")
    assert run_sql("""
        select relname, 'distributed_by=id' = any (reloptions) from pg_class
        where relnamespace = current_schema::regnamespace order by 1
    """) == [("keyed", True), ("keyed_view", True), ("unkeyed", False)]
    with pytest.raises(psycopg2.errors.UndefinedColumn):
        run_sql("set local gangway.distributed_by = 'missing'; create table failed as (select 1 as id)")


def test_function_is_called_with_its_database(run_sql, schema):
    name = f'"gangway"."{schema}"."add_tax"'
    run_sql(
        f"create or replace function {name} (amount numeric) returns numeric language sql as $$ select amount * 2 $$"
    )
    assert run_sql(f"select {name}(3), 'add_tax'::regproc::text") == [(6, "add_tax")]
