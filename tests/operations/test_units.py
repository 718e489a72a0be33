"""Runs the command line of each systemd unit as it is packaged, with its option files and its limits on writing."""

import shlex
import shutil
import subprocess
from pathlib import Path

from deployment import PACKAGE_ROOT, Deployment, fetch_text, wait_until

# The addresses in the packaged option files, and the defaults of the gateway and the indexer.
PORTS = {"host": 9400, "archiver": 9399, "planner": 9398, "gateway": 8640, "indexer": 8641}


def read_settings(name: str, key: str) -> list[str]:
    lines = (PACKAGE_ROOT / f"lib/systemd/system/mojave-{name}.service").read_text().splitlines()
    return [line.removeprefix(f"{key}=") for line in lines if line.startswith(f"{key}=")]


def build_command(name: str, state_root: Path, other_command: str | None = None) -> list[str]:
    """As under the unit, the command has no capabilities, and can write only to its state directory."""
    (state_name,), (command,), (mask,) = (read_settings(name, key) for key in ("StateDirectory", "ExecStart", "UMask"))
    read_only_paths, hidden_paths = (
        " ".join(read_settings(name, key)).replace("-/", "/").split() for key in ("ReadOnlyPaths", "InaccessiblePaths")
    )
    namespace_command = "unshare --map-root-user" * (read_settings(name, "PrivateUsers") == ["yes"])
    script = [
        "mount -t tmpfs state /var/lib",
        f"mkdir /var/lib/{state_name}",
        f"mount --bind {state_root / state_name} /var/lib/{state_name}",
        *(line.lstrip("-") for line in read_settings(name, "ExecStartPre")),
        *(f"mount --bind -o ro {path} {path}" for path in read_only_paths),
        *(f"mount --bind /dev/null {path}" for path in hidden_paths),
        "mount -o remount,ro /var/lib",
        "mount -o remount,bind,ro /",
        f"umask {mask}; cd /; set -a",
        *(f". {PACKAGE_ROOT}{path.lstrip('-')}" for path in read_settings(name, "EnvironmentFile")),
        f"exec {namespace_command} setpriv --no-new-privs --bounding-set=-all --inh-caps=-all "
        + (other_command or f"{PACKAGE_ROOT}{command}"),
    ]
    variables = ["PATH=/usr/sbin:/usr/bin", "MOJAVE_ARCHIVE=/var/lib/mojave/archive" * (state_name == "mojave")]
    return ["unshare", "--mount", "env", "-i", *filter(None, variables), "sh", "-euc", "\n".join(script)]


def test_every_unit_becomes_ready_and_stops_cleanly(deployment: Deployment) -> None:
    deployment.create_network()
    state_root = deployment.root / "state"
    state_root.mkdir()
    for host in (2, 3, 4):
        deployment.start_host(host)
    shutil.copytree(deployment.root / "h1", state_root / "mojave")
    for name in ("gateway", "indexer", "planner"):
        (state_root / f"mojave-{name}").mkdir()
        shutil.copy(deployment.root / "h1/genesis.json", state_root / f"mojave-{name}")
    shutil.copy(deployment.root / "h1/keys/planner.key", state_root / "mojave-planner")
    for options in (
        "archiver --archiver --output state/mojave/archiver.credential.key",
        "snapshots --archiver --output state/mojave/snapshot.credential.key",
        "gateway --output state/mojave-gateway/credential.key",
        "indexer --output state/mojave-indexer/credential.key",
    ):
        deployment.run_command(f"credential issue {options} --network h1")

    for name in PORTS:
        deployment.start_process(name, build_command(name, state_root))
    wait_until("all are ready", lambda: all(fetch_text(f"http://127.0.0.1:{port}/ready") for port in PORTS.values()))
    deployment.send_transfer()
    subprocess.run(build_command("snapshot", state_root), check=True)
    # The validators share the archiver's user, but must not get its write access to the archive.
    archiver_path = f"/proc/{deployment.processes['archiver'].pid}"
    for script in (
        "touch /var/lib/mojave/archive/other",
        f"touch {archiver_path}/root/var/lib/mojave/archive/other",
        f"grep -q MOJAVE_ARCHIVER_OPTIONS {archiver_path}/environ",
        "grep -q secret_key /var/lib/mojave/archiver.credential.key",
        "grep -q secret_key /var/lib/mojave/snapshot.credential.key",
    ):
        for name, expected in (("host", False), ("snapshot", True)):
            result = subprocess.run(build_command(name, state_root, f"sh -c {shlex.quote(script)}"))
            assert (result.returncode == 0) == expected, f"{name}: {script}"
    for name in PORTS:
        deployment.processes[name].terminate()
        # systemd counts SIGTERM as a clean end too.
        assert deployment.processes[name].wait() in (0, -15), name
