"""The indexer accepts a PostgreSQL server's certificate if and only if `psql` does."""

import pytest
from postgres import Postgres, run_query
from support import Localnet

AUTHORITY = "basicConstraints=critical,CA:TRUE"
LOCALHOST = "subjectAltName=DNS:localhost"

# The name, common name, issuer and extensions, and the hosts for which `verify-full` accepts it.
SERVER_CERTIFICATES: list[tuple[str, str, str, list[str], set[str]]] = [
    ("ordinary", "server", "root", [LOCALHOST], {"localhost"}),
    ("version_1", "localhost", "root", [], {"localhost"}),
    ("common_name_only", "localhost", "root", ["basicConstraints=CA:FALSE"], {"localhost"}),
    ("authority_as_leaf", "server", "root", [AUTHORITY, LOCALHOST], {"localhost"}),
    ("chain", "localhost", "intermediate", [], {"localhost"}),
    ("self_signed", "localhost", "", [AUTHORITY], {"localhost"}),
    ("self_signed_version_1", "localhost", "", [], {"localhost"}),
    ("address", "server", "root", ["subjectAltName=IP:127.0.0.1"], {"127.0.0.1"}),
    ("address_as_common_name", "127.0.0.1", "root", [LOCALHOST], {"localhost", "127.0.0.1"}),
    ("address_as_dns_name", "server", "root", ["subjectAltName=DNS:127.0.0.1"], {"127.0.0.1"}),
    ("other_address", "127.0.0.1", "root", ["subjectAltName=IP:127.0.0.2"], set()),
    ("other_name", "localhost", "root", ["subjectAltName=DNS:other.example"], set()),
    ("other_issuer", "127.0.0.1", "other", [LOCALHOST], set()),
    ("client_only", "127.0.0.1", "root", [LOCALHOST, "extendedKeyUsage=clientAuth"], set()),
    ("self_signed_client_only", "127.0.0.1", "", [LOCALHOST, "extendedKeyUsage=clientAuth"], set()),
    ("expired", "127.0.0.1", "root", [LOCALHOST], set()),
    ("expired_self_signed", "127.0.0.1", "", [AUTHORITY, LOCALHOST], set()),
    ("lapsed_issuer", "127.0.0.1", "expired_root", [LOCALHOST], set()),
]


def connect_indexer(localnet: Localnet, url: str) -> str:
    """Returns the error, or an empty string."""
    result = localnet.run_command("indexer", "--database", url, "--listen", "no-port", check=False)
    assert "hunter2" not in result.stderr
    return "" if "cannot listen on no-port" in result.stderr else result.stderr


def build_url(postgres: Postgres, host: str, parameters: str) -> str:
    return f"postgresql://mojave:hunter2@{host}:{postgres.port}/postgres?{parameters}"


def restart_server(postgres: Postgres, name: str) -> None:
    files = f"-c ssl_cert_file=../{name}.crt -c ssl_key_file=../{name}.key -c ssl_ca_file=../root.crt"
    postgres.control_server("restart", f"-c ssl=on -c fsync=off {files}")


def test_server_certificates_are_verified_as_by_psql(localnet: Localnet, postgres: Postgres) -> None:
    directory = postgres.directory
    for name, issuer, days in [
        ("root", "", 2),
        ("other", "", 2),
        ("intermediate", "root", 2),
        ("expired_root", "", -1),
    ]:
        postgres.create_certificate(name, name, issuer, AUTHORITY, days=days)
    for name, subject, issuer, extensions, expected_hosts in SERVER_CERTIFICATES:
        postgres.create_certificate(name, subject, issuer, *extensions, days=-1 if "expired" in name else 2)
        if issuer == "intermediate":
            with (directory / f"{name}.crt").open("a") as chain:
                chain.write((directory / "intermediate.crt").read_text())
        restart_server(postgres, name)
        root_name = {"": name, "expired_root": issuer}.get(issuer, "root")
        for mode, host in [("verify-full", "localhost"), ("verify-full", "127.0.0.1"), ("verify-ca", "127.0.0.1")]:
            url = build_url(postgres, host, f"sslmode={mode}&sslrootcert={directory}/{root_name}.crt")
            error, is_accepted = connect_indexer(localnet, url), run_query(url, "SELECT 1") == "1"
            assert (error == "") == is_accepted, (name, mode, host, error)
            assert mode == "verify-ca" or is_accepted == (host in expected_hosts), (name, host)
    # The default mode verifies nothing, since it also accepts a server without TLS.
    assert connect_indexer(localnet, build_url(postgres, "127.0.0.1", "application_name=x")) == ""


def test_tls_parameters_of_libpq_are_applied(
    localnet: Localnet, postgres: Postgres, monkeypatch: pytest.MonkeyPatch
) -> None:
    def connect(host: str, parameters: str) -> str:
        return connect_indexer(localnet, build_url(postgres, host, parameters))

    for name, issuer in [("root", ""), ("other", ""), ("server", "root"), ("mojave", "root")]:
        postgres.create_certificate(name, name, issuer, LOCALHOST, *([] if issuer else [AUTHORITY]))
    directory = postgres.directory
    root, other = (f"sslrootcert={directory}/{name}.crt" for name in ("root", "other"))
    assert "does not support TLS" in connect("localhost", f"sslmode=verify-full&{root}")
    assert connect(str(directory).replace("/", "%2F"), "sslmode=require") == ""
    restart_server(postgres, "server")
    assert connect("localhost", f"sslmode=verify-full&application_name=x&{root}") == ""
    assert connect("127.0.0.1", f"sslmode=verify-ca&{root}") == ""
    for mode in ("verify-full", "require", "prefer"):
        assert "IP address mismatch" in connect("127.0.0.1", f"sslmode={mode}&{root}")
    for parameters in (f"sslmode=verify-ca&{other}", "sslmode=verify-full&sslrootcert=system", "sslmode=require"):
        assert "certificate verify failed" in connect("localhost", parameters)
    assert "cannot use sslrootcert=" in connect("localhost", f"{root}.missing")
    monkeypatch.setenv("SSL_CERT_FILE", f"{directory}/root.crt")
    assert connect("localhost", "sslmode=verify-full") == ""
    assert "certificate verify failed" in connect("localhost", other)

    (directory / "data/pg_hba.conf").write_text("hostssl all all 127.0.0.1/32 cert\n")
    restart_server(postgres, "other")
    assert "client certificate" in connect("localhost", other)
    postgres.create_certificate("mojave", "mojave", "root")
    postgres.run_command("openssl", "pkey", "-in", "mojave.key", "-outform", "DER", "-out", "mojave.der")
    client = f"{other}&sslcert={directory}/mojave.crt&sslkey={directory}"
    assert [connect("localhost", f"{client}/{name}") for name in ("mojave.key", "mojave.der")] == ["", ""]
    assert "cannot use sslkey=" in connect("localhost", f"{client}/other.key")


def test_variables_and_default_files_are_applied_as_by_psql(
    localnet: Localnet, postgres: Postgres, monkeypatch: pytest.MonkeyPatch
) -> None:
    def check_connection(host: str, is_expected: bool, **variables: str) -> None:
        with monkeypatch.context() as context:
            for name, value in variables.items():
                context.setenv(name, value)
            url = build_url(postgres, host, "application_name=x")
            error, is_accepted = connect_indexer(localnet, url), run_query(url, "SELECT 1") == "1"
            assert (error == "", is_accepted) == (is_expected, is_expected), (host, variables, error)

    for name, issuer in [("root", ""), ("other", ""), ("server", "root")]:
        postgres.create_certificate(name, name, issuer, LOCALHOST, *([] if issuer else [AUTHORITY]))
    directory = postgres.directory
    root, other = (f"{directory}/{name}.crt" for name in ("root", "other"))
    monkeypatch.setenv("HOME", str(directory))
    check_connection("localhost", False, PGSSLMODE="verify-full", PGSSLROOTCERT=root)
    check_connection("localhost", False, PGREQUIRESSL="1")
    restart_server(postgres, "server")
    check_connection("127.0.0.1", True, PGSSLMODE="require")
    check_connection("127.0.0.1", False, PGSSLMODE="require", PGSSLROOTCERT=other)
    check_connection("127.0.0.1", False, PGSSLMODE="verify-ca", SSL_CERT_FILE=root)
    check_connection("127.0.0.1", False, PGSSLMODE="verify-full", PGSSLROOTCERT=root)
    check_connection("localhost", False, PGCHANNELBINDING="require")
    (directory / ".postgresql").mkdir()
    (directory / ".postgresql/root.crt").symlink_to(root)
    check_connection("127.0.0.1", True, PGSSLMODE="verify-ca")
    check_connection("localhost", True, PGSSLMODE="verify-full")

    (directory / "authority.cnf").write_text("[ca]\ndefault_ca=root\n[root]\ndatabase=revoked\ndefault_md=sha256\n")
    postgres.run_command("touch", "revoked")
    authority = ["openssl", "ca", "-config", "authority.cnf", "-cert", "root.crt", "-keyfile", "root.key"]
    postgres.run_command(*authority, "-gencrl", "-crldays", "2", "-out", "empty.crl")
    postgres.run_command(*authority, "-revoke", "server.crt")
    postgres.run_command(*authority, "-gencrl", "-crldays", "2", "-out", "server.crl")
    check_connection("localhost", True, PGSSLMODE="verify-full", PGSSLCRL=f"{directory}/empty.crl")
    check_connection("localhost", False, PGSSLMODE="verify-full", PGSSLCRL=f"{directory}/server.crl")
