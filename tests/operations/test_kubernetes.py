"""Runs the containers of the Kubernetes manifests as processes, with their arguments, mounts, secrets and probes."""

import functools
import json
import shlex
import shutil
import subprocess
from pathlib import Path
from typing import Any

import yaml

from deployment import EXECUTABLE, PACKAGE_ROOT, Deployment, fetch_text, wait_until

PACKAGING_PATH = Path(__file__).parents[2] / "packaging"
SERVICES = ("host", "archiver", "planner", "indexer", "gateway")
TOKEN = "0123456789abcdef"


def load_pod(name: str) -> Any:
    return next(yaml.safe_load_all((PACKAGING_PATH / f"kubernetes/{name}.yaml").read_text()))["spec"]["template"][
        "spec"
    ]


class Cluster:
    """Stands in for the kubelet of host 1."""

    def __init__(self, deployment: Deployment) -> None:
        self.root, self.address = deployment.root, f"{deployment.subnet}.1"
        # The ConfigMaps and Secrets that are mounted, with the file of each key.
        self.files = {
            "mojave-genesis": {"genesis.json": self.root / "h1/genesis.json"},
            "mojave-validator-keys": {f"{path.parent.name}.key": path for path in self.root.glob("h1/*/*/*.key")},
            "mojave-planner-key": {"planner.key": self.root / "h1/keys/planner.key"},
        }
        for name, option in (("archiver", "--archiver"), ("indexer", ""), ("gateway", "")):
            deployment.run_command(f"credential issue {name} {option} --network h1")
            self.files[f"mojave-{name}-key"] = {"credential.key": self.root / f"{name}.credential.key"}
        # These two directories replace the bucket and PostgreSQL.
        self.external_paths = [self.root / "archive", self.root / "database"]
        for path in self.external_paths:
            path.mkdir()
        archive = [f"MOJAVE_ARCHIVE={self.root}/archive"]
        api = [f"MOJAVE_GATEWAY_TOKEN={TOKEN}", f"MOJAVE_DATABASE={self.root}/database/index.sqlite"]
        variables = {"host": archive, "archiver": archive, "indexer": api, "gateway": api}
        self.variables = {f"mojave-{name}-environment": lines for name, lines in variables.items()}

    def create_volume(self, volume: Any) -> Path:
        if claim := volume.get("persistentVolumeClaim"):
            path = self.root / f"volume-{claim['claimName']}"
            (path / "lost+found").mkdir(parents=True, exist_ok=True)
            return path
        names = [reference["name"] for source in volume["projected"]["sources"] for reference in source.values()]
        path = self.root / "-".join(names)
        if not path.exists():
            (path / "..data").mkdir(parents=True)
            for key, source_path in (item for name in names for item in self.files[name].items()):
                Path(shutil.copy(source_path, path / "..data" / key)).chmod(volume["projected"]["defaultMode"])
                (path / key).symlink_to(f"..data/{key}")
        return path

    def build_command(self, pod: Any, container: Any) -> list[str]:
        """The command has no capabilities, and can write only to its writable mounts."""
        volumes = {volume["name"]: self.create_volume(volume) for volume in pod["volumes"]}
        line = shlex.join([*container.get("command", ["mojave"]), *container.get("args", [])])
        # Concurrent tests share the network namespace and the root directory.
        line = line.replace("0.0.0.0", self.address)
        script = [f"mount --bind {path} {path}" for path in self.external_paths]
        for mount in container["volumeMounts"]:
            path = volumes[mount["name"]]
            line = line.replace(mount["mountPath"], str(path))
            script.append(f"mount --bind -o {'ro' if mount.get('readOnly') else 'rw'} {path} {path}")
        script += ["mount -o remount,bind,ro /", "cd /"]
        script.append(f"exec setpriv --no-new-privs --bounding-set=-all --inh-caps=-all {line}")
        secret_names = [source["secretRef"]["name"] for source in container.get("envFrom", [])]
        variables = [f"PATH={PACKAGE_ROOT}/usr/bin:{PACKAGING_PATH}/container:/usr/sbin:/usr/bin"]
        variables += [variable for name in secret_names for variable in self.variables[name]]
        return ["unshare", "--mount", "env", "-i", *variables, "sh", "-euc", "\n".join(script)]

    def prepare_pod(self, name: str) -> list[str]:
        """Runs the init containers, and returns the command of the container."""
        pod = load_pod(name)
        for container in pod.get("initContainers", []):
            subprocess.run(self.build_command(pod, container), check=True)
        (container,) = pod["containers"]
        return self.build_command(pod, container)

    def wait_until_ready(self, name: str) -> None:
        """Sends the probe to each port of the container, so that every validator has started."""
        (container,) = load_pod(name)["containers"]
        probe = container["readinessProbe"]["httpGet"]
        for port in {probe["port"], *(port["containerPort"] for port in container["ports"])}:
            url = f"http://{self.address}:{port}{probe['path']}"
            wait_until(f"{name} is ready", functools.partial(fetch_text, url))


def test_manifests_name_the_image_of_this_release() -> None:
    version = subprocess.run([EXECUTABLE, "--version"], capture_output=True, text=True, check=True).stdout.split()[1]
    pods = [load_pod(name) for name in (*SERVICES, "first-start/initialize")]
    images = {container["image"] for pod in pods for container in pod["containers"] + pod.get("initContainers", [])}
    assert images == {f"mojave:{version}"}


def test_pods_become_ready_and_the_host_recovers_on_a_new_volume(deployment: Deployment) -> None:
    deployment.create_network(shard_count=2)
    cluster = Cluster(deployment)
    subprocess.run(cluster.prepare_pod("first-start/initialize"), check=True)
    for host in (2, 3, 4):
        deployment.start_host(host)
    for name in SERVICES:
        deployment.start_process(name, cluster.prepare_pod(name))
        cluster.wait_until_ready(name)
    deployment.send_transfer()

    _, service = yaml.safe_load_all((PACKAGING_PATH / "kubernetes/host.yaml").read_text())
    validators = json.loads(deployment.run_command("genesis show --network h1 --json"))["validators"]
    addresses = {validator["address"] for validator in validators}
    expected_addresses = {f"{cluster.address}:{port['port']}" for port in service["spec"]["ports"]}
    assert {address for address in addresses if address.startswith(f"{cluster.address}:")} == expected_addresses

    for is_volume_lost in (False, True):
        deployment.processes["host"].terminate()
        assert deployment.processes["host"].wait() == 0
        if is_volume_lost:
            shutil.rmtree(deployment.root / "volume-mojave-host")
        # The kubelet does this if the volume's root has another group.
        for path in deployment.root.glob("volume-mojave-host/validators/*/validator.key"):
            path.chmod(0o660)
        deployment.start_process("host", cluster.prepare_pod("host"))
        cluster.wait_until_ready("host")
        deployment.send_transfer()
