"""`mojave genesis` counts the sites "north" and "North " as two, and does not warn that one has 2 of 4 validators.

`--control` spells both alike.
"""

import subprocess

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, MOJAVE


def run_case(deployment: Deployment) -> tuple[bool, str]:
    sites = ["north", "north" if IS_CONTROL else "North ", "east", "west"]
    hosts = ", ".join(f'{{ address = "127.0.1.{index}", site = "{site}" }}' for index, site in enumerate(sites, 1))
    (deployment.directory / "hosts.toml").write_text(
        f'name = "sites"\nshards = 1\nvalidators_per_shard = 4\nhosts = [{hosts}]\n'
    )
    command = [MOJAVE, "genesis", "--hosts=hosts.toml", "--directory=network", "--test-network", "--host=127.0.1.1"]
    result = subprocess.run(command, cwd=deployment.directory, capture_output=True, text=True)
    return (
        "site" not in result.stderr,
        f"sites {sites}: exit code {result.returncode}, standard error {result.stderr.strip()!r}",
    )


run_scenario(run_case)
