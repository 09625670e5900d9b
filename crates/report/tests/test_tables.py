"""The tables open in pandas and DuckDB with no code of ours, and agree with result.json."""

import re

import duckdb
import pandas
import pytest
from conftest import ROOT, network, table

TABLES = ["endpoints", "events", "latency", "links", "messages", "outages", "time_series"]


@pytest.fixture
def folder(run):
    return run("out", "output.records=['messages', 'events']", flags=("--workers", "2"))


def test_pandas_and_duckdb_read_the_same_rows_from_every_table(folder):
    files = sorted((folder / "tables").iterdir())
    assert [file.stem for file in files] == TABLES
    for file in files:
        frame = pandas.read_parquet(file)
        assert len(frame) > 0
        pandas.testing.assert_frame_equal(frame, duckdb.read_parquet(str(file)).df().astype(frame.dtypes))


def test_a_table_without_rows_still_has_its_columns(run):
    file = run("out", "faults=[]") / "tables/outages.parquet"
    for frame in pandas.read_parquet(file), duckdb.read_parquet(str(file)).df():
        assert (len(frame), list(frame)) == (0, ["router", "port", "down_ps", "up_ps"])


def test_the_documents_name_every_column(folder):
    text = (ROOT / "docs/results.md").read_text()
    for name in TABLES:
        described = re.search(rf"### `{name}`(.*?)\n#", text, re.DOTALL)[1]
        for column in table(folder, name):
            assert f"`{column}`" in described, name


def test_the_histograms_give_the_percentiles_of_the_result(folder):
    bins = table(folder, "latency")
    for of in "packet", "message":
        counts = bins[bins["of"] == of].groupby("latency_ps")["count"].sum().cumsum()
        assert counts.iloc[-1] == network(folder)[f"{of}s"]["delivered"]
        p99 = counts[counts >= 0.99 * counts.iloc[-1]].index[0]
        assert p99 == pytest.approx(network(folder)[f"{of}_latency_ps"]["p99"], rel=0.01)


def test_each_endpoints_latency_is_that_of_the_messages_it_received(folder):
    agreeing = duckdb.sql(f"""
        select count(*) from '{folder}/tables/endpoints.parquet'
        join (select destination, avg(latency_ps) mean, max(latency_ps) worst
              from '{folder}/tables/messages.parquet' group by destination) on destination = endpoint
        where abs(mean - mean_message_latency_ps) < 1 and worst = max_message_latency_ps
    """)
    assert agreeing.fetchone() == (network(folder)["endpoints"],)


def test_outages_name_both_ends_of_each_link_that_failed(folder):
    outages = duckdb.sql(f"""
        select router, "to", down_ps, up_ps
        from '{folder}/tables/outages.parquet' join '{folder}/tables/links.parquet' using (router, port)
    """).fetchall()
    assert len(outages) == 4
    assert all((far, near, 12_000_000, 30_000_000) in outages for near, far, *_ in outages)
