"""`mojave member status` must not let the former member stop while a staying one has not passed the handover.

That member needs the former one to catch up, so one more fault would stall the shard. It stops before the handover is
applied. The control keeps it running.
"""

import re

from support.real_network import Network
from support.script import IS_CONTROL, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        if not IS_CONTROL:
            network.kill_process(network.directories["0-3"])
        network.replace_members(["0-0"])
        require(network.wait_until_ready(["0-0", "0-1", "0-2"]), "the new committee has no ready quorum")

        def read_status() -> str | None:
            """Returns None until the running members are reported as ready after the handover."""
            output = network.run_command("member", "status").stdout
            return (
                output if "handover 1" in output and len(re.findall(r"^  0-[012] +ready", output, re.M)) == 3 else None
            )

        output = wait_or_raise(read_status, "the handover")
        return not ("unreachable" in output and "may be stopped" in output), f"`member status` prints: {output}"


run_script(main)
