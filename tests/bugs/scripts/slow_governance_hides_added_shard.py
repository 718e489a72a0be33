"""`mojave status` with the first genesis.json must list an added shard, also if shard 0 answers late.

Three validators of shard 0 are paused while the command starts. The control pauses none.
"""

import signal
import time

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script

PAUSE_S = 8


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        paused_hosts = [] if IS_CONTROL else network.list_hosts(0)[:3]
        for host in paused_hosts:
            network.send_signal(host, signal.SIGSTOP)
        command = network.start_process("status", "status", "--network", "services", "--timeout", SETUP_TIMEOUT_S)
        time.sleep(PAUSE_S)
        for host in paused_hosts:
            network.send_signal(host, signal.SIGCONT)
        command.wait(2 * SETUP_TIMEOUT_S)
        output = network.read_log("status")
        return any(line.split()[:1] == ["1"] for line in output.splitlines()), output


run_script(main)
