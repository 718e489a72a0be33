"""A gateway on port 0 follows an added shard, and then gets SIGTERM during a call.

It must keep its port, and refuse new connections while it waits for that call, so that a load balancer can go on.
Control: no call is in progress.
"""

import re
import socket
import time
import urllib.request

from support.host_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, report_result, require, wait_or_raise

# The drain lasts for 20 connections. A few may arrive just before it, while the accept loop is not scheduled.
MAX_RESET_COUNT = 10

with Network(1) as network:
    network.archive = ""
    require(network.start_hosts(), "the hosts have not started")
    gateway = network.spawn_process("gateway", ["gateway", "--network", network.directory, "--listen", "127.0.0.1:0"])
    match = wait_or_raise(lambda: re.search(r"gateway +http://127.0.0.1:(\d+)", network.read_log("gateway")), "the URL")
    address = ("127.0.0.1", int(match[1]))

    def has_added_shard() -> bool:
        try:
            response = urllib.request.urlopen(f"http://127.0.0.1:{address[1]}/metrics", timeout=SETUP_TIMEOUT_S)
            return 'shard_has_quorum{shard="1"} 1' in response.read().decode()
        except OSError:
            return False

    def is_reset(connection: socket.socket) -> bool:
        try:
            connection.recv(1)
        except ConnectionResetError:
            return True
        return False

    network.start_hosts(network.add_shard(1, 26100))
    wait_or_raise(has_added_shard, "the added shard at the gateway's first port")
    if not IS_CONTROL:
        long_call = socket.create_connection(address)
        long_call.sendall(
            b"POST /v1/requests HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            b"Content-Length: 9\r\nExpect: 100-continue\r\n\r\n"
        )
        require(b"100 Continue" in long_call.recv(100), "the gateway does not wait for the body")
    gateway.terminate()
    connections = []
    while True:
        time.sleep(0.1)
        try:
            connections.append(socket.create_connection(address))
        except ConnectionError:
            break
    gateway.wait()
    # The kernel resets the connections that nobody has accepted. The server closes those that it has.
    reset_count = sum(map(is_reset, connections))
    report_result(reset_count <= MAX_RESET_COUNT, f"the stopping gateway has left {reset_count} connections unaccepted")
