"""`/ready` and `/metrics` of each service, during real failures."""

import shutil
from pathlib import Path
from typing import Any

import httpx
from support import TEST_TIMEOUT_S, Localnet, start_localnet, start_server, wait_until

import mojave_ledger as mojave


def wait_for_readiness(server: Any, expected_text: str) -> None:
    """Waits for that text in the answer, and checks the status and the metric against it."""
    is_ready = expected_text == "ready"

    def is_as_expected() -> bool:
        response = httpx.get(f"{server.url}/ready", timeout=TEST_TIMEOUT_S)
        return expected_text in response.text and response.status_code == (200 if is_ready else 503)

    wait_until(is_as_expected)
    wait_until(lambda: read_metrics(server)[f"mojave_{server.args[1]}_ready"] == is_ready)
    assert httpx.get(f"{server.url}/health").status_code == 200


def read_metrics(server: Any) -> dict[str, float]:
    lines = httpx.get(f"{server.url}/metrics", timeout=TEST_TIMEOUT_S).text.splitlines()
    assert lines[-1] == "# EOF"
    return {name: float(value) for name, value in (line.split() for line in lines if not line.startswith("#"))}


def test_gateway_is_not_ready_after_its_credential_is_revoked(localnet: Localnet, tmp_path: Path) -> None:
    path = tmp_path / "gateway.key"
    localnet.run_command("credential", "issue", "gateway", "--output", path)
    options = ["--network", localnet.directory, "--credential", path, "--listen", "127.0.0.1:0"]
    with start_server("gateway", *options) as gateway:
        wait_for_readiness(gateway, "ready")
        localnet.run_command("credential", "revoke", path)
        wait_for_readiness(gateway, "no shard answers; check the credential")


def test_each_service_is_ready_only_while_it_can_do_its_job(tmp_path: Path) -> None:
    directory, credential, store = tmp_path / "network", tmp_path / "archiver.key", tmp_path / "store"
    options = ["--network", directory, "--listen", "127.0.0.1:0", "--database", tmp_path / "index.sqlite"]
    planner_options = ["--genesis", directory / "genesis.json", "--key", directory / "keys/planner.key"]
    archiver_options = ["--network", directory, "--credential", credential, "--archive", store]
    store.mkdir()
    with start_localnet(directory, "--shards", 2, "--no-indexer") as localnet:
        localnet.run_command("credential", "issue", "archiver", "--archiver", "--output", credential)
        with (
            start_server("indexer", *options, "--max-index-lag-s", 1) as indexer,
            start_server("gateway", *options, "--max-index-lag-s", 1) as gateway,
            start_server("planner", *planner_options, "--metrics-listen", "127.0.0.1:0") as planner,
            start_server("archiver", *archiver_options, "--metrics-listen", "127.0.0.1:0") as archiver,
        ):
            services = [gateway, indexer, planner, archiver]
            for service in services:
                wait_for_readiness(service, "ready")

            with localnet.pause_validators("0-0", "0-1", "0-2"):
                wait_for_readiness(indexer, "behind shard 0")
                wait_for_readiness(archiver, "task store_backlog_0")
                wait_for_readiness(planner, "task read_control_state")
                wait_for_readiness(gateway, "ready")
                metrics = read_metrics(gateway)
                assert [metrics[f'mojave_gateway_shard_has_quorum{{shard="{shard}"}}'] for shard in (0, 1)] == [0, 1]
                assert metrics["mojave_gateway_history_ready"] == 0
            for service in services:
                wait_for_readiness(service, "ready")

            store.rename(tmp_path / "unmounted")
            store.touch()
            localnet.settle_operations(localnet.treasury, [mojave.Transfer(localnet.treasury.account, 1)])
            wait_for_readiness(archiver, "task store_blocks_")
            store.unlink()
            shutil.move(tmp_path / "unmounted", store)
            wait_for_readiness(archiver, "ready")


def test_callers_get_their_tokens_without_an_outage(localnet: Localnet, tmp_path: Path) -> None:
    token, path = "0123456789abcdef", tmp_path / "tokens"
    path.write_text(token)
    options = ["--network", localnet.directory, "--listen", "127.0.0.1:0", "--token-file", path]
    with start_server("gateway", *options, "--allow-anonymous") as gateway:
        for sent_token, expected_status in [(None, 200), (token, 200), (token + "0", 401)]:
            headers = {"mojave-token": sent_token} if sent_token else {}
            assert httpx.get(f"{gateway.url}/v1/network", headers=headers).status_code == expected_status
        metrics = read_metrics(gateway)
        assert metrics["mojave_gateway_anonymous_calls_total"] == 1
        assert metrics['mojave_gateway_calls_total{status="200"}'] == 2
