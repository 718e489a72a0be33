"""A gateway that keeps its previous TLS certificate after a failed renewal exits when a shard is added.

The renewal has replaced the key but not the certificate. `--control` leaves both files unchanged.
"""

import contextlib
import json
import ssl
import subprocess
import urllib.request
from typing import Any

from support.host_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, report_result, wait_until

EXPECTED_FAILURE = r"exit code is 1,"


with Network(1) as network:
    certificate_path, key_path = f"{network.root}/tls.crt", f"{network.root}/tls.key"
    options = ["-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"]
    subprocess.run(
        ["openssl", "req", "-x509", *options, "-keyout", key_path, "-out", certificate_path],
        check=True,
        capture_output=True,
    )
    context = ssl.create_default_context(cafile=certificate_path)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    network.archive = ""
    assert network.start_hosts()
    gateway = network.spawn_process(
        "gateway",
        [
            "gateway",
            "--network",
            network.directory,
            "--listen",
            "127.0.0.1:26900",
            "--tls-certificate",
            certificate_path,
            "--tls-key",
            key_path,
        ],
    )

    def fetch_network() -> Any:
        with contextlib.suppress(OSError):
            return json.load(opener.open("https://127.0.0.1:26900/v1/network", timeout=SETUP_TIMEOUT_S))

    assert wait_until(fetch_network)
    if not IS_CONTROL:
        subprocess.run(["openssl", "genrsa", "-out", key_path, "2048"], check=True, capture_output=True)
        assert wait_until(lambda: "keeping the previous TLS certificate" in network.read_log("gateway"))
    network.start_hosts(network.add_shard(1, 26100))
    # The gateway replaces its process, and logs the same lines as at its first start.
    assert wait_until(lambda: gateway.poll() is not None or network.read_log("gateway").count("26900") > 1)
    print_step(network.read_log("gateway").strip().splitlines()[-1])
    report_result(
        gateway.poll() is None and bool(wait_until(fetch_network)),
        f"after the addition, the gateway's exit code is {gateway.poll()}, expected None",
    )
