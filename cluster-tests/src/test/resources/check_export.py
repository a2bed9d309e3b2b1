"""Checks that PyArrow and DuckDB read the export of ObjectCopyTest exactly. The argument is its directory."""

import math
import sys
from datetime import UTC, date, datetime, time
from decimal import Decimal
from uuid import UUID

import duckdb
import pyarrow.parquet

EXPECTED_FIRST_ROW: dict[str, object] = {
    "id": 1,
    "flag": True,
    "small": -32768,
    "big": -(2**63),
    "single": 1.100000023841858,
    "wide": 0.1,
    "cents": Decimal("-1234567890.12"),
    "long_decimal": Decimal("-1234567890123456789012345678.0123456789"),
    "huge": "123456789012345678901234567890123456789012345.67",
    "free": "1.500",
    "a.b": "Grüße 😀",
    "code": "ab  ",
    "day": date(1, 1, 1),
    "clock": time(23, 59, 59, 999999),
    "local": datetime(1969, 12, 31, 23, 59, 59, 999999),
    "instant": datetime(2027, 1, 2, 2, 4, 5, 6, UTC),
    "span": "-1 mons +2 days 00:00:00.000001",
    "key": UUID("00112233-4455-6677-8899-aabbccddeeff"),
    "blob": b"\x00\xff",
    "raw": '{"b":1,  "a":2}',
    "document": '{"a": 2, "b": 1}',
    "numbers": [1, None, -(2**31)],
    "words": ["", None, "x,y"],
    "amounts": [Decimal("1.50")],
}


def check_table(table: pyarrow.Table) -> None:
    first_row, null_row = table.slice(0, 2).to_pylist()
    # DuckDB passes a UUID to Arrow as its text.
    first_row["key"] = UUID(str(first_row["key"]))
    assert first_row == EXPECTED_FIRST_ROW, first_row
    assert null_row == dict.fromkeys(EXPECTED_FIRST_ROW) | {"id": 2}, null_row
    edge_row = table.slice(2).select(["single", "wide", "a.b", "blob", "numbers"]).to_pylist()[0]
    assert math.isnan(edge_row.pop("single"))
    assert edge_row == {"wide": -math.inf, "a.b": "", "blob": b"", "numbers": []}, edge_row


def main(directory: str) -> None:
    check_table(pyarrow.parquet.read_table(directory, arrow_extensions_enabled=True))
    rows = duckdb.read_parquet(directory + "/*.parquet")
    check_table(pyarrow.table(rows))
    edge_texts = rows.filter("id = 3").select("day::text, clock::text, local::text, instant::text").fetchall()
    assert edge_texts == [("infinity", "00:00:00", "-infinity", "infinity")], edge_texts


if __name__ == "__main__":
    main(sys.argv[1])
