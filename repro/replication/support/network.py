"""A TCP proxy on every link between nodes, with bandwidths and cuts.

Usage: network.py SETTINGS_PATH LISTEN_PORT:TARGET_PORT:DIALING_NODE_ID:TARGET_NODE_ID...

SETTINGS_PATH holds a JSON object that is read every 20 ms. A key "FROM>TO" names the bytes between two node IDs,
either of which may be "*". Its value is the bandwidth in Mbit/s that they share. At 0 they wait.
"""

import asyncio
import json
import os
import socket
import subprocess
import sys
import time

HOST = "127.0.0.1"
# Each busy connection adds one segment to the queue of a shared link.
SEGMENT_SIZE = 32 << 10
LIFETIME_SECONDS = 330


class Network:
    """Routes all peer traffic of nodes through a proxy process. Create it before the nodes start."""

    def __init__(self, scenario, nodes):
        self.settings_path = os.path.join(scenario.directory, "network.json")
        self.set_bandwidths({})
        routes = []
        for source in nodes:
            ports = {target: scenario.allocate_port() for target in nodes if target is not source}
            routes += [f"{port}:{target.peer_port}:{source.node_id}:{target.node_id}" for target, port in ports.items()]
            source.flags += ["--peer-dial", ",".join(f"{target.node_id}={HOST}:{port}" for target, port in ports.items())]
        process = scenario.start_child([sys.executable, "-B", os.path.abspath(__file__), self.settings_path, *routes], subprocess.PIPE)
        first_line = process.stdout.readline()
        if first_line != b"listening\n":
            raise RuntimeError(f"the proxy printed {first_line!r}, expected 'listening'")

    def set_bandwidths(self, bandwidths):
        with open(self.settings_path + ".new", "w") as settings_file:
            json.dump(bandwidths, settings_file)
        os.replace(self.settings_path + ".new", self.settings_path)


class Proxy:
    def __init__(self):
        self.bandwidths, self.idle_times = {}, {}

    async def forward_stream(self, reader, writer, source_id, target_id):
        keys = [f"{source_id}>{target_id}", f"{source_id}>*", f"*>{target_id}"]
        try:
            while segment := await reader.read(SEGMENT_SIZE if any(key in self.bandwidths for key in keys) else 64 << 10):
                while any(self.bandwidths.get(key) == 0 for key in keys):
                    await asyncio.sleep(0.02)
                for key in keys:
                    if bandwidth := self.bandwidths.get(key):
                        # The credit of 5 ms compensates for late timers.
                        self.idle_times[key] = max(self.idle_times.get(key, 0), time.monotonic() - 0.005) + len(segment) / (bandwidth * 125_000)
                        await asyncio.sleep(self.idle_times[key] - time.monotonic())
                writer.write(segment)
                await writer.drain()
        except OSError:
            pass

    async def serve_connection(self, client_reader, client_writer, target_port, source_id, target_id):
        try:
            target_reader, target_writer = await asyncio.open_connection(HOST, target_port)
        except OSError:
            client_writer.close()
            return
        tasks = [asyncio.create_task(self.forward_stream(client_reader, target_writer, source_id, target_id)),
                 asyncio.create_task(self.forward_stream(target_reader, client_writer, target_id, source_id))]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        client_writer.close()
        target_writer.close()

    async def serve_routes(self, settings_path, routes):
        servers = []
        for route in routes:
            listen_port, *arguments = map(int, route.split(":"))
            listener = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP)
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            listener.bind((HOST, listen_port))
            servers.append(await asyncio.start_server(
                lambda reader, writer, arguments=arguments: self.serve_connection(reader, writer, *arguments), sock=listener, limit=16 << 10))
        print("listening", flush=True)
        deadline = time.monotonic() + LIFETIME_SECONDS
        while time.monotonic() < deadline:
            with open(settings_path) as settings_file:
                self.bandwidths = json.load(settings_file)
            await asyncio.sleep(0.02)


if __name__ == "__main__":
    asyncio.run(Proxy().serve_routes(sys.argv[1], sys.argv[2:]))
