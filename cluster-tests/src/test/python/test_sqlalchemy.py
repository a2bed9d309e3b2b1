"""SQLAlchemy's reflection, and pandas on top of it, with both psycopg drivers."""

import pandas
import pytest
import sqlalchemy


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(request):
    engine = sqlalchemy.create_engine(f"postgresql+{request.param}://", pool_pre_ping=True)
    yield engine
    engine.dispose()


def test_reflection_describes_tables_and_views(engine, schema):
    with engine.begin() as connection:
        connection.exec_driver_sql(
            "CREATE TABLE rates (id bigint NOT NULL, price numeric(9, 3) DEFAULT 1, code varchar(5))"
        )
        connection.exec_driver_sql("CREATE VIEW prices AS SELECT price FROM rates")
        connection.exec_driver_sql("COMMENT ON TABLE rates IS 'Per lane'")
    inspector = sqlalchemy.inspect(engine)
    assert schema in inspector.get_schema_names()
    assert inspector.get_table_names() == ["rates"]
    assert inspector.get_view_names(schema) == ["prices"]
    assert inspector.get_view_definition("prices") == "SELECT price FROM rates;"

    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, views=True)
    rates = metadata.tables["rates"]
    assert rates.comment == "Per lane"
    assert rates.c.price.server_default.arg.text == "1"
    assert [(column.name, str(column.type), column.nullable) for column in rates.columns] == [
        ("id", "BIGINT", False),
        ("price", "NUMERIC(9, 3)", True),
        ("code", "VARCHAR(5)", True),
    ]


def test_data_frame_round_trips(engine):
    row_count = 5000
    frame = pandas.DataFrame(
        {
            "weight": [n / 7 if n % 10 else None for n in range(row_count)],
            "label": [f"row '{n}'" for n in range(row_count)],
            "is_late": [n % 2 == 0 for n in range(row_count)],
            "seen_at": pandas.date_range("2027-01-01", periods=row_count, freq="min", unit="us"),
        }
    )
    frame.head().to_sql("frames", engine)
    frame.to_sql("frames", engine, if_exists="replace")

    whole_table = pandas.read_sql("frames", engine, index_col="index").sort_index()
    pandas.testing.assert_frame_equal(whole_table, frame, check_names=False)
    with engine.connect().execution_options(stream_results=True) as connection:
        chunks = pandas.read_sql("SELECT * FROM frames ORDER BY index", connection, index_col="index", chunksize=2000)
        pandas.testing.assert_frame_equal(pandas.concat(chunks), frame, check_names=False)
