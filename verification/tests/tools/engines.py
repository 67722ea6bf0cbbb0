"""Runs a query on a frame, as the table "my rows", in SQLite or in DuckDB."""

import csv
import sqlite3
import subprocess
import tempfile
from contextlib import closing
from pathlib import Path

import pandas as pd

from ...harness.command import ROOT

TABLE = "my rows"
TYPES = {"f": "DOUBLE", "i": "INTEGER", "b": "BOOLEAN", "M": "TIMESTAMP", "O": "VARCHAR"}
DUCK = """root=$PWD; source bin/jdk.sh; source bin/build.sh; find_jdk; build_if_stale
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$lib"/duckdb_jdbc-*.jar "$0" """


def queried(dialect, query, rows, types=None):
    """`types` has DuckDB's type for some of the columns. Its session is not in UTC."""
    if dialect == "sqlite":
        with closing(sqlite3.connect(":memory:")) as database:
            rows.to_sql(TABLE, database, index=False)
            return pd.read_sql(query, database)
    with tempfile.TemporaryDirectory() as folder:
        rows.to_csv(f"{folder}/in.csv", index=False, header=False, na_rep="(no cell)", quoting=csv.QUOTE_ALL)
        types = {name: TYPES[rows[name].dtype.kind] for name in rows} | (types or {})
        columns = ", ".join('"' + name.replace('"', '""') + '" ' + types[name] for name in rows)
        script = f"""SET TimeZone = 'Europe/Berlin';
            CREATE TABLE "{TABLE}" ({columns});
            COPY "{TABLE}" FROM '{folder}/in.csv' (AUTO_DETECT false, NULLSTR '(no cell)');
            COPY ({query}) TO '{folder}/out.csv' (HEADER)"""
        command = ["bash", "-ec", DUCK, Path(__file__).with_name("DuckQuery.java")]
        subprocess.run(command, input=script.encode(), cwd=ROOT, check=True, timeout=300)
        return pd.read_csv(f"{folder}/out.csv", float_precision="round_trip", keep_default_na=False, na_values=[""])
