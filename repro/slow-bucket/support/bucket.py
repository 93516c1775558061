"""The checkout's S3 server behind a loopback proxy whose uploads share a bandwidth."""
import http.client
import http.server
import socket
import subprocess
import threading
import time

from cluster import Context, find_free_port, send_request, wait_until

CHUNK_SIZE, TCP_ESTABLISHED = 4096, 1


def start_bucket(context: Context, byte_rate: float, is_buffering: bool = False) -> str:
    """Makes the proxy the endpoint of context, and returns the URL of the server behind it. No request fails.

    If is_buffering, the proxy reads each request at once, and stops forwarding it when its client leaves.
    """
    binary, target_port, link_lock, free_time = context.directory / "s3server", find_free_port(), threading.Lock(), 0.0
    subprocess.run(["go", "build", "-o", binary, "./bench/s3server"], cwd=context.checkout, check=True)
    context.processes.append(subprocess.Popen([binary, "-listen", f"127.0.0.1:{target_port}", "-delay", "20ms"], text=True))
    wait_until(lambda: send_request(target_port, "/")[0] == 200, "the S3 server listens")

    def wait_for_link(size: int) -> None:
        nonlocal free_time
        with link_lock:
            free_time = end_time = max(free_time, time.monotonic() - 0.02) + size / byte_rate
        time.sleep(max(end_time - time.monotonic(), 0))

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward_request(self) -> None:
            size, body = int(self.headers.get("Content-Length", 0)), bytearray()
            if is_buffering:
                body += self.rfile.read(size)
                for offset in range(0, size, CHUNK_SIZE):
                    if self.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED:
                        raise ConnectionResetError
                    wait_for_link(min(CHUNK_SIZE, size - offset))
            while len(body) < size:
                if not (chunk := self.rfile.read(min(CHUNK_SIZE, size - len(body)))):
                    raise ConnectionResetError
                wait_for_link(len(chunk))
                body += chunk
            connection = http.client.HTTPConnection("127.0.0.1", target_port)
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            data = response.read()
            connection.close()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def server_bind(self) -> None:
            # Small segments and buffers hide less of an upload's progress than those of loopback.
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * CHUNK_SIZE)
            super().server_bind()

        def handle_error(self, *_: object) -> None:
            pass  # A node has closed its connection.

    port = find_free_port()
    threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    context.environment.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1", AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}")
    context.archive_url = "s3://lineal/archive"
    return f"http://127.0.0.1:{target_port}"
