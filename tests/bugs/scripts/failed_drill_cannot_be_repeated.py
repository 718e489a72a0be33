"""After one host has failed in a drill, the repetition that the error asks for must succeed.

Host 3 cannot read the archive in the first attempt. --control leaves that attempt out.
"""

from support.host_network import Network, describe_command
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, report_result

with Network(1) as production, Network(1, first_port=28000, name="drill") as drill:
    production.start_archiver()
    assert production.start_hosts()
    production.open_accounts(production.start_server().client, [1, 2], 1000)
    production.wait_for_archive()
    options = ["--as-new-network", f"{production.directory}/genesis.json", "--source-archive", production.archive]
    if not IS_CONTROL:
        processes = drill.start_host_restores(range(3)) + drill.start_host_restores(
            [3], f"{drill.root}/unmounted-archive"
        )
        result = drill.run_command(*drill.list_plan_arguments(*options))
        print_step("first plan:", describe_command(result))
        assert "run `mojave restore` on all hosts again" in result.stderr and [
            process.wait(SETUP_TIMEOUT_S) for process in processes
        ] == [0, 0, 0, 1]
    result = drill.run_restore(*options)
    print_step("plan:", describe_command(result))
    report_result(
        result.returncode == 0,
        f"with `mojave restore` running on all hosts, expected exit code 0, got {result.returncode}",
    )
