"""One cluster serves all these tests."""

import shutil

import pytest

from .site import pooled_rows, running_site, two_lenders


@pytest.fixture(scope="session")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("book")
    yield two_lenders(folder)
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def book(data):
    return pooled_rows(data)


@pytest.fixture(scope="session")
def spark(tmp_path_factory, data):
    with running_site(tmp_path_factory.mktemp("workers"), data) as site:
        yield site
        assert site.cluster.failed_audits() == {}
