"""TCP proxies that delay the links between nodes."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

from cluster import HOST, Node, bind_port


def forward_bytes(source: socket.socket, target: socket.socket, get_delay_s: Callable[[], float]) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    chunks = queue.SimpleQueue[tuple[bytes, float]]()

    def read_chunks() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((data, time.monotonic() + get_delay_s()))
        chunks.put((b"", 0))

    def write_chunks() -> None:
        with contextlib.suppress(OSError):
            for data, due_time in iter(chunks.get, (b"", 0)):
                time.sleep(max(due_time - time.monotonic(), 0))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    for function in [read_chunks, write_chunks]:
        threading.Thread(target=function, daemon=True).start()


def run_proxy(listener: socket.socket, target_port: int, get_delay_s: Callable[[], float]) -> None:
    while True:
        with contextlib.suppress(OSError):
            incoming, outgoing = listener.accept()[0], socket.create_connection((HOST, target_port))
            forward_bytes(incoming, outgoing, get_delay_s)
            forward_bytes(outgoing, incoming, get_delay_s)


def delay_links(nodes: list[Node], get_delay_s: Callable[[], float]) -> None:
    """Delays each direction of the links between nodes, which must not be started yet."""
    for node in nodes:
        addresses = []
        for peer in nodes:
            if peer is not node:
                port = node.scenario.allocate_port()
                threading.Thread(target=run_proxy, args=[bind_port(port), peer.peer_port, get_delay_s], daemon=True).start()
                addresses.append(f"{peer.node_id}={HOST}:{port}")
        node.flags += ["--peer-dial", ",".join(addresses)]
