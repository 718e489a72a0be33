"""Records one run, which all tests then examine. Its directory is kept if anything fails."""

import contextlib
import os
import pickle
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import HANG_TIMEOUT_S, SERVERS, VALIDATORS, Cluster
from faults import FaultInjector
from history import History
from recorder import Recorder


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="mojave-promises-"))
    print(f"\nprocess logs and the history are in {directory}")
    with contextlib.closing(Cluster(Path(os.environ["MOJAVE_EXECUTABLE"]), directory)) as cluster:
        yield cluster
    if request.session.testsfailed == 0:
        shutil.rmtree(directory)


@pytest.fixture(scope="session")
def history(cluster: Cluster) -> History:
    """No process is running once this returns."""
    seed = int(os.environ.get("MOJAVE_PROMISES_SEED", "1"))
    cluster.start_processes(VALIDATORS + SERVERS)
    cluster.wait_until_ready(VALIDATORS + SERVERS)
    with contextlib.closing(cluster), contextlib.closing(Recorder(cluster, seed)) as recorder:
        try:
            recorder.open_wallets()
            with recorder.run_load():
                FaultInjector(cluster, recorder, seed).inject_all_faults()
            recorder.drain_load()
            cluster.require_command("audit", "--accounts", "--timeout", str(HANG_TIMEOUT_S))
            recorder.rebuild_index()
            cluster.require_command(
                "archive", "verify", "--wait", str(HANG_TIMEOUT_S), "--timeout", str(HANG_TIMEOUT_S)
            )
            recorder.record_archived_objects()
            cluster.require_running()
        finally:
            (cluster.directory / "history.pickle").write_bytes(pickle.dumps(recorder.history))
        print(f"{recorder.abort_count} moves were aborted")
        print(f"{cluster.count_log_lines('rolling back')} tentative blocks were rolled back")
        return recorder.history
