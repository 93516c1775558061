"""A TCP forwarder in front of a node's peer port, which can delay or refuse the incoming connections."""

import contextlib
import socket
import threading
import time

from cluster import HOST, Node, SetupError, bind_port


class Firewall:
    """Must be created before the node starts. The connections that the node dials are not affected."""

    def __init__(self, node: Node, delay_seconds: float = 0) -> None:
        self.is_blocking, self.delay_seconds = False, delay_seconds
        self.connections: list[socket.socket] = []
        self.target_port = node.scenario.allocate_port()
        node.flags += ["--peer-listen", f"{HOST}:{self.target_port}"]
        listener = bind_port(node.peer_port)
        if listener is None:
            raise SetupError(f"peer_port={node.peer_port} is in use")
        threading.Thread(target=self.accept_connections, args=(listener,), daemon=True).start()

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            incoming, outgoing = listener.accept()[0], socket.socket()
            self.connections.append(incoming)
            if self.is_blocking or outgoing.connect_ex((HOST, self.target_port)) != 0:
                incoming.close()
                outgoing.close()
                continue
            for source, target in (incoming, outgoing), (outgoing, incoming):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=forward_bytes, args=(source, target, self.delay_seconds), daemon=True).start()


def shut_down_sockets(*sockets: socket.socket) -> None:
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def forward_bytes(source: socket.socket, target: socket.socket, delay_seconds: float) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(delay_seconds)
            target.sendall(data)
    shut_down_sockets(source, target)


class SenderFirewall(Firewall):
    """Refuses the connections whose handshake has one of blocked_addresses."""

    blocked_addresses: list[str] = []

    def accept_connections(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self.forward_connection, args=(listener.accept()[0],), daemon=True).start()

    def forward_connection(self, incoming: socket.socket) -> None:
        self.connections.append(incoming)
        handshake, outgoing = incoming.recv(4096, socket.MSG_PEEK), socket.socket()
        if any(address.encode() in handshake for address in self.blocked_addresses) or outgoing.connect_ex((HOST, self.target_port)) != 0:
            incoming.close()
            outgoing.close()
            return
        for source, target in (incoming, outgoing), (outgoing, incoming):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=(source, target, 0), daemon=True).start()
