"""A second process on a data directory must fail and change nothing (docs/storage.md, Failures).

So it must keep the restore nonce. The control starts no second process.
"""

import os
import subprocess

from support.script import IS_CONTROL, MOJAVE, SETUP_TIMEOUT_S, require, run_script
from support.validator_network import Network


def main() -> tuple[bool, str]:
    with Network(1, protocol_version=4) as network:
        host = f"{network.root}/h{network.validator_hosts[0, 0]}"
        subprocess.run([MOJAVE, "restore-nonces", "--directory", host], check=True)
        nonce_path = f"{host}/validators/0-0/restore-nonce.json"
        require(os.path.exists(nonce_path), "`restore-nonces` has written no nonce")
        if not IS_CONTROL:
            options = [f"--genesis={host}/genesis.json", f"--genesis-store={host}/genesis-stores/0"]
            options += [f"--key={host}/validators/0-0/validator.key", f"--data-directory={host}/validators/0-0/data"]
            process = network.spawn_process("second", ["validator", *options])
            require(process.wait(SETUP_TIMEOUT_S), "the second process has exited with 0")
        has_nonce = os.path.exists(nonce_path)
        return has_nonce, f"restore-nonce.json {'still exists' if has_nonce else 'was deleted by a start that failed'}"


run_script(main)
