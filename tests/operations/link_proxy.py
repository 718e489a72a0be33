"""TCP proxies on the links between the hosts of a deployment, which a test can cut."""

import asyncio
import contextlib
import functools
import json
import threading

from deployment import HOSTS, Deployment


class LinkProxies:
    """Edits each host's genesis.json, so it must be created before the hosts start. They need `--no-datagrams`."""

    def __init__(self, deployment: Deployment) -> None:
        # The hosts on one side of a partition.
        self.separated_hosts: set[int] = set()
        # Whether a partition closes connections. Otherwise they stay open and carry nothing.
        self.closes_connections = False
        loop = asyncio.new_event_loop()
        self.servers = []
        for host in HOSTS:
            path = deployment.root / f"h{host}/genesis.json"
            genesis = json.loads(path.read_text())
            for validator in (member for committee in genesis["committees"] for member in committee["validators"]):
                address, port = validator["address"].split(":")
                peer = int(address.rsplit(".", 1)[1])
                if peer != host:
                    proxy_address = f"{deployment.subnet}.{10 * host + peer}"
                    forward = functools.partial(self.forward_connection, (host, peer), (address, int(port)))
                    self.servers.append(loop.run_until_complete(asyncio.start_server(forward, proxy_address, port)))
                    validator["address"] = f"{proxy_address}:{port}"
            path.write_text(json.dumps(genesis))
        threading.Thread(target=loop.run_forever, daemon=True).start()
        deployment.cleanup.callback(loop.call_soon_threadsafe, loop.stop)

    def is_cut(self, link: tuple[int, int]) -> bool:
        return len(self.separated_hosts.intersection(link)) == 1

    async def copy_bytes(
        self, link: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                while self.is_cut(link):
                    await asyncio.sleep(0.1)
                writer.write(data)
                await writer.drain()

    async def forward_connection(
        self, link: tuple[int, int], target: tuple[str, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection(*target)
            copies = [
                asyncio.create_task(self.copy_bytes(link, *ends))
                for ends in [(reader, target_writer), (target_reader, writer)]
            ]
            while not any(copy.done() for copy in copies) and not (self.closes_connections and self.is_cut(link)):
                await asyncio.wait(copies, timeout=0.1, return_when=asyncio.FIRST_COMPLETED)
            target_writer.close()
            for copy in copies:
                copy.cancel()
