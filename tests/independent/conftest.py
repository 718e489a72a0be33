"""Records one run, which all tests then examine. Its directory is kept if anything fails."""

import contextlib
import gc
import os
import pickle
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import HANG_TIMEOUT_S, SERVERS, Cluster
from history import History
from recorder import Recorder
from schedules import SCHEDULES, Schedule, print_latencies


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--schedule", choices=list(SCHEDULES), default="faults", help="the faults to inject")
    parser.addoption("--committee-size", type=int, choices=[4, 7, 10], default=4, help="3f+1, with f faulty")


@pytest.fixture(scope="session")
def schedule(pytestconfig: pytest.Config) -> Schedule:
    return SCHEDULES[pytestconfig.getoption("schedule")]


@pytest.fixture(scope="session")
def require_rare_cases(schedule: Schedule) -> None:
    if schedule.is_short:
        pytest.skip("this schedule is too short for every kind of request and rejection")


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest, schedule: Schedule) -> Iterator[Cluster]:
    directory = Path(tempfile.mkdtemp(prefix="mojave-promises-"))
    print(f"\nprocess logs and the history are in {directory}")
    executable, committee_size = Path(os.environ["MOJAVE_EXECUTABLE"]), request.config.getoption("committee_size")
    with contextlib.closing(Cluster(executable, directory, committee_size, schedule.record_retention_ms)) as cluster:
        yield cluster
    if request.session.testsfailed == 0:
        shutil.rmtree(directory)


@pytest.fixture(scope="session")
def history(cluster: Cluster, schedule: Schedule) -> History:
    """No process is running once this returns."""
    seed = int(os.environ.get("MOJAVE_PROMISES_SEED", "1"))
    cluster.start_processes(cluster.list_validators() + SERVERS)
    cluster.wait_until_ready(cluster.list_validators() + SERVERS)
    with contextlib.closing(cluster), contextlib.closing(Recorder(cluster, seed)) as recorder:
        try:
            recorder.open_wallets()
            with recorder.run_load():
                schedule.inject_faults(cluster, recorder, seed)
            recorder.drain_load()
            cluster.require_command("audit", "--accounts", "--timeout", str(HANG_TIMEOUT_S))
            recorder.rebuild_index()
            cluster.require_command(
                "archive", "verify", "--wait", str(HANG_TIMEOUT_S), "--timeout", str(HANG_TIMEOUT_S)
            )
            recorder.record_archived_objects()
            recorder.verify_sampled_proofs()
            recorder.verify_lost_proofs()
            recorder.verify_retired_proof()
            cluster.require_running()
        finally:
            (cluster.directory / "history.pickle").write_bytes(pickle.dumps(recorder.history))
        print(f"{recorder.abort_count} moves were aborted")
        print(f"{cluster.count_log_lines('rolling back')} tentative blocks were rolled back")
        print_latencies(recorder.history)
        # Otherwise the collector traverses the history again and again while the checks replay it.
        gc.freeze()
        return recorder.history
