"""Starts a temporary Superset, connects it to a cluster, queries in SQL Lab, and draws a chart in a browser."""

import argparse
import contextlib
import json
import os
import secrets
import socket
import subprocess
import tempfile
from pathlib import Path

import psycopg2
import requests

APPLICATION = "superset.app:create_app()"
SCHEMA = "superset_check"
TIMEOUT_SECONDS = 300
REVENUE = {"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "amount"}, "label": "revenue"}


@contextlib.contextmanager
def create_sample_table(database_url):
    with contextlib.closing(psycopg2.connect(database_url)) as connection:
        connection.autocommit = True
        connection.cursor().execute(f"""
            CREATE SCHEMA {SCHEMA};
            CREATE TABLE {SCHEMA}.invoices AS
            SELECT DATE '2027-01-01' + n AS issued_on, n::numeric(9, 2) AS amount FROM generate_series(0, 89) n
        """)
        try:
            yield
        finally:
            connection.cursor().execute(f"DROP SCHEMA {SCHEMA} CASCADE")


@contextlib.contextmanager
def run_superset(directory, password):
    """Yields the base URL of a new Superset on loopback."""
    config_file = directory / "superset_config.py"
    config_file.write_text(f"SECRET_KEY = '{password}'\nWTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\n")
    os.environ.update(SUPERSET_HOME=str(directory), SUPERSET_CONFIG_PATH=str(config_file), FLASK_APP=APPLICATION)
    create_admin = (
        f"fab create-admin --username admin --firstname A --lastname A --email a@localhost --password {password}"
    )
    for command in ["db upgrade", create_admin, "init"]:
        subprocess.run(["superset", *command.split()], check=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = ["gunicorn", f"--bind=fd://{listener.fileno()}", "--threads=4", "--timeout=0", APPLICATION]
        with subprocess.Popen(command, pass_fds=[listener.fileno()]) as server:
            try:
                yield f"http://127.0.0.1:{listener.getsockname()[1]}"
            finally:
                server.terminate()


def create_chart(base_url, password, database_url):
    """Takes the steps of a new user through Superset's API, checks each answer, and returns the chart's id."""
    headers = {}

    def call_api(path, body=None):
        method = "POST" if body else "GET"
        response = requests.request(
            method, f"{base_url}/api/v1/{path}", json=body, headers=headers, timeout=TIMEOUT_SECONDS
        )
        assert response.ok, f"{path}: {response.text}"
        return response.json()

    login = call_api("security/login", {"username": "admin", "password": password, "provider": "db"})
    headers["Authorization"] = "Bearer " + login["access_token"]
    database = {"database_name": "Gangway", "sqlalchemy_uri": database_url}
    call_api("database/test_connection/", database)
    database_id = call_api("database/", database)["id"]
    assert SCHEMA in call_api(f"database/{database_id}/schemas/")["result"]
    assert call_api(f"database/{database_id}/tables/?q=(schema_name:{SCHEMA})")["result"][0]["value"] == "invoices"
    table = call_api(f"database/{database_id}/table_metadata/?name=invoices&schema={SCHEMA}")
    assert [column["type"] for column in table["columns"]] == ["DATE", "NUMERIC"]
    query = {"database_id": database_id, "schema": SCHEMA, "sql": "SELECT count(*) FROM invoices"}
    assert call_api("sqllab/execute/", query)["data"] == [{"count": 90}]

    dataset_id = call_api("dataset/", {"database": database_id, "schema": SCHEMA, "table_name": "invoices"})["id"]
    month = {"columnType": "BASE_AXIS", "sqlExpression": "issued_on", "label": "month", "timeGrain": "P1M"}
    query = {"datasource": {"id": dataset_id, "type": "table"}, "queries": [{"columns": [month], "metrics": [REVENUE]}]}
    revenues = sorted(row["revenue"] for row in call_api("chart/data", query)["result"][0]["data"])
    assert revenues == [sum(range(31)), sum(range(31, 59)), sum(range(59, 90))], revenues

    form = {"viz_type": "echarts_timeseries_bar", "x_axis": "issued_on", "time_grain_sqla": "P1M", "metrics": [REVENUE]}
    chart = {"slice_name": "Revenue by month", "datasource_id": dataset_id, "datasource_type": "table"}
    return call_api("chart/", {**chart, "viz_type": form["viz_type"], "params": json.dumps(form)})["id"]


def allow_anonymous_access():
    """Lets the browser open the temporary Superset's pages without a login."""
    with open(os.environ["SUPERSET_CONFIG_PATH"], "a") as config_file:
        config_file.write("PUBLIC_ROLE_LIKE = 'Alpha'\n")
    subprocess.run(["superset", "init"], check=True)


def take_screenshot(url, screenshot_file, profile_directory):
    options = ["--headless", "--disable-gpu", "--disable-background-networking", "--disable-component-update"]
    options += ["--no-sandbox"] if os.geteuid() == 0 else []
    options += [f"--user-data-dir={profile_directory}", "--window-size=1400,800", "--virtual-time-budget=30000"]
    subprocess.run(["chromium", *options, f"--screenshot={screenshot_file}", url], check=True, timeout=TIMEOUT_SECONDS)


def main():
    parser = argparse.ArgumentParser(prog="bin/test-superset", description=__doc__)
    parser.add_argument("database_url")
    parser.add_argument("screenshot_file")
    arguments = parser.parse_args()
    password = secrets.token_hex()
    with (
        tempfile.TemporaryDirectory() as directory,
        create_sample_table(arguments.database_url),
        run_superset(Path(directory), password) as base_url,
    ):
        chart_id = create_chart(base_url, password, arguments.database_url)
        allow_anonymous_access()
        take_screenshot(f"{base_url}/explore/?slice_id={chart_id}", arguments.screenshot_file, f"{directory}/browser")
    print(f"Superset's answers are correct. Its chart is in {arguments.screenshot_file}.")


if __name__ == "__main__":
    main()
