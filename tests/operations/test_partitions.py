"""Cuts links between validators that clients and Prometheus still reach."""

import shutil
import subprocess

from deployment import EXECUTABLE, HOSTS, Deployment, fetch_text, wait_until
from link_proxy import LinkProxies


def start_proxied_network(deployment: Deployment) -> LinkProxies:
    deployment.create_network()
    shutil.copytree(deployment.root / "h1", deployment.root / "client", ignore=shutil.ignore_patterns("validators"))
    proxies = LinkProxies(deployment)
    for host in HOSTS:
        deployment.start_host(host, "--no-datagrams")
    deployment.start_prometheus()
    return proxies


def run_status(deployment: Deployment) -> int:
    return subprocess.run([EXECUTABLE, "status", "--network", "client"], cwd=deployment.root).returncode


def list_ready_hosts(deployment: Deployment) -> list[int]:
    return [host for host in HOSTS if fetch_text(f"http://{deployment.list_validator_addresses(host)[0]}/ready")]


def test_idle_validator_that_is_cut_off_is_not_ready_until_its_links_return(deployment: Deployment) -> None:
    proxies = start_proxied_network(deployment)
    proxies.closes_connections, proxies.separated_hosts = True, {4}
    deployment.expect_alerts("ValidatorCutOff")
    assert list_ready_hosts(deployment) == [1, 2, 3]
    assert len(deployment.query_series("mojave_intact == 0")) == 1
    assert run_status(deployment) == 0
    proxies.separated_hosts = {3, 4}
    wait_until("status fails", lambda: run_status(deployment) == 1)
    proxies.separated_hosts = set()
    wait_until("all are ready", lambda: list_ready_hosts(deployment) == list(HOSTS))


def test_shard_whose_open_connections_carry_nothing_has_no_quorum(deployment: Deployment) -> None:
    proxies = start_proxied_network(deployment)
    proxies.separated_hosts = {3, 4}
    line = "transfer --network client --from treasury --to registrar --amount 1 --timeout 120"
    deployment.start_process("transfer", [EXECUTABLE, *line.split()])
    deployment.expect_alerts("ValidatorCutOff")
    wait_until("status fails", lambda: run_status(deployment) == 1)
    proxies.separated_hosts = set()
    wait_until("all are ready", lambda: list_ready_hosts(deployment) == list(HOSTS))
