"""The plan's process is suspended after the hosts have received the plan. Their commands must end.

The control kills the plan, which closes its connections.
"""

import signal

from support.host_network import Network
from support.script import IS_CONTROL, require, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network() as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        network.open_accounts(network.start_server().client, [5], 1000)
        network.wait_for_archive()
        network.stop_hosts()
        network.stop_process(network.archiver)
        restores = network.start_host_restores()
        plan = network.spawn_process("plan", network.list_plan_arguments())

        def list_replaying_hosts() -> list[int]:
            logs = enumerate(network.read_log(process.log_name) for process in restores)
            return [host for host, log in logs if "Replaying this host" in log]

        hosts = require(wait_until(list_replaying_hosts, interval_s=0.001), "no host has received the plan")
        plan.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        wait_until(lambda: all(restores[host].poll() is not None for host in hosts))
        exit_codes = [restores[host].poll() for host in hosts]
        return set(exit_codes) == {0}, f"the hosts that have received the plan have the exit codes {exit_codes}"


run_script(main)
