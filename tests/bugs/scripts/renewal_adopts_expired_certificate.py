"""A gateway replaces its valid TLS certificate with an expired one, logs nothing, and stays ready.

The files change as in a Kubernetes Secret. `--control` renews with a valid certificate.
"""

import datetime
import ipaddress
import os
import ssl
import urllib.request
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, wait_or_raise


def install_certificate(directory: Path, name: str, start_day: int, end_day: int) -> str:
    """The days are relative to now. Returns the certificate as PEM."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    validity = [now + datetime.timedelta(days=day) for day in (start_day, end_day)]
    builder = x509.CertificateBuilder(subject, subject, key.public_key(), x509.random_serial_number(), *validity)
    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    certificate = (
        builder.add_extension(names, False).sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    )
    (directory / name).mkdir()
    (directory / name / "tls.crt").write_bytes(certificate)
    key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (directory / name / "tls.key").write_bytes(key.private_bytes(*key_format))
    (directory / "next").symlink_to(name)
    os.rename(directory / "next", directory / "current")
    return certificate.decode()


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    directory = deployment.directory
    trusted = install_certificate(directory, "first", -1, 30)
    options = ["--tls-certificate", directory / "current/tls.crt", "--tls-key", directory / "current/tls.key"]
    gateway = deployment.start_service("gateway", "gateway", *options, should_wait=False)

    def fetch_status(context: ssl.SSLContext) -> int | str:
        try:
            return urllib.request.urlopen(
                f"https://127.0.0.1:{gateway.port}/ready", context=context, timeout=SETUP_TIMEOUT_S
            ).status
        except OSError as error:
            return str(error)

    wait_or_raise(lambda: fetch_status(ssl.create_default_context(cadata=trusted)) == 200, "the gateway")
    trusted += install_certificate(directory, "second", -90, 60 if IS_CONTROL else -1)
    context = ssl.create_default_context(cadata=trusted)

    def has_reloaded() -> bool:
        served = ssl.get_server_certificate(("127.0.0.1", gateway.port))
        return (
            served == (directory / "second/tls.crt").read_text()
            or "previous TLS certificate" in gateway.log_path.read_text()
        )

    wait_or_raise(has_reloaded, "the reload")
    status = fetch_status(context)
    return status != 200, f"a caller gets {status}"


run_scenario(run_case)
