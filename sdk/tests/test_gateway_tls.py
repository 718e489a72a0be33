"""`mojave gateway` with a TLS certificate."""

import os
import subprocess
import sys
import threading
from pathlib import Path

from support import TEST_TIMEOUT_S, Localnet, start_server, wait_until
from test_gateway_process import TYPESCRIPT_PROGRAM

PYTHON_PROGRAM = """
import sys, mojave_ledger
with mojave_ledger.Ledger(sys.argv[1], sys.argv[2]) as ledger:
    print(ledger.get_account(ledger.network.registrar).id)
"""


def create_certificate(directory: Path, name: str) -> tuple[Path, Path]:
    certificate, key = directory / f"{name}.pem", directory / f"{name}.key"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    return certificate, key


def fetch_version_and_status(url: str, certificate: Path, option: str = "--http2", *options: str) -> str:
    command = ["curl", "-so", os.devnull, "-w", "%{http_version} %{http_code}", "--noproxy", "*", option, *options]
    arguments = [*command, "--cacert", str(certificate), f"{url}/v1/network"]
    return subprocess.run(arguments, check=False, capture_output=True, text=True).stdout


def test_tls_serves_both_http_versions_and_sdks_and_follows_a_renewal(localnet: Localnet, tmp_path: Path) -> None:
    network = localnet.ledger.network
    (certificate, key), (new_certificate, new_key) = (create_certificate(tmp_path, name) for name in ("old", "new"))
    options = ["--listen", "127.0.0.1:0", "--tls-certificate", certificate, "--tls-key"]
    assert "is not usable with" in localnet.run_command("gateway", *options, new_key, check=False).stderr
    with start_server("gateway", "--network", localnet.directory, *options, key) as gateway:
        assert fetch_version_and_status(gateway.url, certificate) == "2 200"
        assert fetch_version_and_status(gateway.url, certificate, "--http1.1") == "1.1 200"
        node_command = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM]
        for command in [sys.executable, "-c", PYTHON_PROGRAM], node_command:
            output = subprocess.check_output(
                [*command, gateway.url, network.id],
                cwd=Path(__file__).parents[1] / "typescript",
                env={**os.environ, "SSL_CERT_FILE": str(certificate), "NODE_EXTRA_CA_CERTS": str(certificate)},
            )
            assert output.decode().strip() == network.registrar

        new_key.rename(key)
        assert fetch_version_and_status(gateway.url, certificate) == "2 200"
        new_certificate.rename(certificate)
        wait_until(lambda: fetch_version_and_status(gateway.url, certificate) == "2 200")


def test_key_that_cannot_be_read_again_delays_no_revocation_or_exit(localnet: Localnet, tmp_path: Path) -> None:
    (certificate, key), pipe, tokens = create_certificate(tmp_path, "tls"), tmp_path / "key.pipe", tmp_path / "tokens"
    os.mkfifo(pipe)
    threading.Thread(target=pipe.write_bytes, args=[key.read_bytes()], daemon=True).start()
    tokens.write_text("a" * 32)
    options = ["--listen", "127.0.0.1:0", "--tls-certificate", certificate, "--tls-key", pipe, "--token-file", tokens]
    with start_server("gateway", "--network", localnet.directory, *options) as gateway:
        try:
            arguments = gateway.url, certificate, "--http2", "--header", f"Mojave-Token: {tokens.read_text()}"
            assert fetch_version_and_status(*arguments) == "2 200"
            tokens.write_text("b" * 32)
            wait_until(lambda: fetch_version_and_status(*arguments) == "2 401")
            gateway.terminate()
            assert gateway.wait(TEST_TIMEOUT_S) == 0
        finally:
            gateway.kill()
