"""TCP proxies between the nodes of a cluster, which can delay and drop the traffic."""

import contextlib
import socket
import threading
import time

from cluster import HOST, Node


class Network:
    """Must be created before the nodes start. Each node dials each other one through its own proxy."""

    def __init__(self, nodes: list[Node]) -> None:
        self.delay_seconds = 0.0
        self.reset_count = 0
        for source in nodes:
            source.flags += ["--peer-dial", ",".join(f"{target.node_id}={self.start_proxy(target)}" for target in nodes if target is not source)]

    def start_proxy(self, target: Node) -> str:
        """Returns an address that leads to the peer port of target."""
        listener = socket.create_server((HOST, 0))
        threading.Thread(target=self.accept_connections, args=(listener, target), daemon=True).start()
        return f"{HOST}:{listener.getsockname()[1]}"

    def drop_delayed_data(self) -> None:
        """Discards the data that is being delayed, and closes its connections."""
        self.reset_count += 1

    def accept_connections(self, listener: socket.socket, target: Node) -> None:
        while True:
            incoming, outgoing = listener.accept()[0], socket.socket()
            if outgoing.connect_ex((HOST, int(target.peer_address.split(":")[1]))) != 0:
                incoming.close()
                outgoing.close()
                continue
            for reader, writer in (incoming, outgoing), (outgoing, incoming):
                writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(reader, writer), daemon=True).start()

    def forward_bytes(self, reader: socket.socket, writer: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := reader.recv(1 << 20):
                reset_count = self.reset_count
                time.sleep(self.delay_seconds)
                if self.reset_count != reset_count:
                    break
                writer.sendall(data)
        for connection in reader, writer:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
