"""Fixtures for the client tests. The PG* environment variables name the cluster."""

import os
import uuid

import psycopg
import pytest


@pytest.fixture(autouse=True)
def schema(monkeypatch):
    """Gives the test an empty schema, which is the search path of each connection that it opens."""
    assert "PGPORT" in os.environ, "set PGHOST, PGPORT, PGUSER and PGDATABASE to those of a test cluster"
    name = "test_" + uuid.uuid4().hex[:8]
    with psycopg.connect(autocommit=True) as connection:
        connection.execute(f"CREATE SCHEMA {name}")
        monkeypatch.setenv("PGOPTIONS", f"-c search_path={name}")
        yield name
        connection.execute(f"DROP SCHEMA {name} CASCADE")
