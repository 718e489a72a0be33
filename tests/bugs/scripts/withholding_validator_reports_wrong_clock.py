"""A withholding validator starts on an idle network whose genesis has no time, so its clock needs a confirmation.

It must get one from its peers, or from `mojave status` while they are down. The control's validator is correct.
"""

from support.host_network import Network
from support.script import IS_CONTROL, require, run_script, wait_or_raise, wait_until

FAULT_OPTIONS = [] if IS_CONTROL else ["--behavior", "withhold", "--byzantine-count", 4]


def read_jump_ms(network: Network, host: int) -> float | None:
    return network.read_metric(host, "mojave_unconfirmed_clock_jump_milliseconds")


def main() -> tuple[bool, str]:
    with Network() as network:
        network.start_host(0, *FAULT_OPTIONS)
        wait_or_raise(lambda: read_jump_ms(network, 0), "the unconfirmed clock of validator 0")
        # The command does not wait for the report of its clock.
        if not wait_until(
            lambda: "its clock" not in network.run_client_command("status").stdout and read_jump_ms(network, 0) == 0
        ):
            return False, "the status reports a wrong clock: " + network.run_client_command("status").stdout

        network.stop_hosts()
        require(network.start_hosts(range(3)), "the validators did not become ready")
        network.require_client_command("status")
        network.start_host(3, *FAULT_OPTIONS)
        is_confirmed = wait_until(lambda: read_jump_ms(network, 3) == 0)
        return is_confirmed, f"the unconfirmed jump of a validator with running peers is {read_jump_ms(network, 3)} ms"


run_script(main)
