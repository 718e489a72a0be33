"""A gateway that keeps its previous TLS certificate after a failed renewal must serve every call while a shard
is added.

The renewal has replaced the key but not the certificate. `--control` leaves both files unchanged.
"""

import socket
import ssl
import subprocess
import threading
import time
import urllib.request

from support.host_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, report_result, wait_until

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

    errors: list[OSError] = []

    def fetch_metrics() -> str:
        try:
            return opener.open("https://127.0.0.1:26900/metrics", timeout=SETUP_TIMEOUT_S).read().decode()
        except OSError as error:
            errors.append(error)
            return ""

    def call_gateway() -> None:
        while True:
            fetch_metrics()
            time.sleep(0.05)

    assert wait_until(fetch_metrics)
    if not IS_CONTROL:
        subprocess.run(["openssl", "genrsa", "-out", key_path, "2048"], check=True, capture_output=True)
        assert wait_until(lambda: "keeping the previous TLS certificate" in network.read_log("gateway"))
    errors.clear()
    # A call in progress makes the previous server take its whole drain timeout.
    long_call = context.wrap_socket(socket.create_connection(("127.0.0.1", 26900)), server_hostname="127.0.0.1")
    long_call.sendall(b"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n")
    threading.Thread(target=call_gateway, daemon=True).start()
    network.start_hosts(network.add_shard(1, 26100))
    assert wait_until(lambda: gateway.poll() is not None or 'shard_has_quorum{shard="1"} 1' in fetch_metrics())
    # The previous server may close a connection that it has just accepted, as it closes any idle one.
    refusal_count = sum(isinstance(getattr(error, "reason", None), ConnectionRefusedError) for error in errors)
    report_result(
        gateway.poll() is None and refusal_count == 0,
        f"the gateway refused {refusal_count} connections, and its exit code is {gateway.poll()}, expected 0 and None",
    )
