"""An S3 mock on loopback with one bucket in memory: ranged GET, conditional PUT, listing and multi-object delete."""
from __future__ import annotations

import email.utils
import hashlib
import http.server
import re
import threading
import time
import urllib.parse
from collections.abc import Callable
from xml.sax.saxutils import escape

from cluster import Context, find_free_port

Response = tuple[int, bytes, dict[str, str]]


def compute_etag(data: bytes) -> str:
    return hashlib.md5(data).hexdigest()


def build_error(status: int, code: str) -> Response:
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), {}


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def read_body(self, size: int) -> bytes:
        chunks = []
        while size > 0:
            if not (chunk := self.rfile.read(min(size, 64 << 10))):
                raise ConnectionError("the request body ends early")
            self.server.wait_for_link(len(chunk))
            chunks.append(chunk)
            size -= len(chunk)
        return b"".join(chunks)

    def handle_request(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        self.key = urllib.parse.unquote(url.path)[1:].partition("/")[2]
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        self.body = self.read_body(int(self.headers.get("Content-Length", 0)))
        status, body, headers = self.server.build_response(self)
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = handle_request

    def log_message(self, *_: object) -> None:
        pass


class Bucket(http.server.ThreadingHTTPServer):
    """Sets AWS_ENDPOINT_URL for the child processes. Each request takes latency_s, and all uploads share upload_rate, in bytes per second."""

    request_queue_size = 256

    def __init__(self, context: Context) -> None:
        super().__init__(("127.0.0.1", find_free_port()), RequestHandler)
        self.objects, self.lock = {}, threading.Lock()
        self.latency_s, self.upload_rate, self.link_lock = 0.0, float("inf"), threading.Lock()
        self.link_free_time = 0.0
        # A result other than None replaces the bucket's response, and the request has no effect.
        self.intercept_request: Callable[[RequestHandler], Response | None] = lambda _: None
        context.archive_url = "s3://backups/production"
        context.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}", "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_REGION": "us-east-1",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def wait_for_link(self, size: int) -> None:
        with self.link_lock:
            end_time = self.link_free_time = max(self.link_free_time, time.monotonic() - 0.01) + size / self.upload_rate
        time.sleep(max(end_time - time.monotonic(), 0))

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a client has closed."""

    def build_response(self, request: RequestHandler) -> Response:
        if "Authorization" not in request.headers:
            return build_error(403, "AccessDenied")
        time.sleep(self.latency_s)
        if response := self.intercept_request(request):
            return response
        with self.lock:
            if request.command == "PUT":
                return self.write_object(request)
            if request.command == "POST":
                return self.delete_objects(request)
            return self.read_object(request) if request.key else self.list_objects(request)

    def write_object(self, request: RequestHandler) -> Response:
        current, expected_etag = self.objects.get(request.key), request.headers.get("If-Match")
        if expected_etag and current is None:
            return build_error(404, "NoSuchKey")
        if expected_etag and expected_etag.strip('"') != compute_etag(current) or "If-None-Match" in request.headers and current is not None:
            return build_error(412, "PreconditionFailed")
        self.objects[request.key] = request.body
        return 200, b"", {"ETag": f'"{compute_etag(request.body)}"'}

    def read_object(self, request: RequestHandler) -> Response:
        if (data := self.objects.get(request.key)) is None:
            return build_error(404, "NoSuchKey")
        headers = {"ETag": f'"{compute_etag(data)}"', "Last-Modified": email.utils.formatdate(usegmt=True)}
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("Range", ""))):
            return 200, data, headers
        start, end = int(match[1]), min(int(match[2]), len(data) - 1)
        if start > end:
            return build_error(416, "InvalidRange")
        return 206, data[start:end + 1], {**headers, "Content-Range": f"bytes {start}-{end}/{len(data)}"}

    def list_objects(self, request: RequestHandler) -> Response:
        keys = [key for key in sorted(self.objects) if key.startswith(request.query.get("prefix", "")) and key > request.query.get("start-after", "")]
        contents = "".join(f"<Contents><Key>{escape(key)}</Key></Contents>" for key in keys)
        return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>".encode(), {}

    def delete_objects(self, request: RequestHandler) -> Response:
        for key in re.findall(r"<Key>(.*?)</Key>", request.body.decode()):
            self.objects.pop(key, None)
        return 200, b"<DeleteResult></DeleteResult>", {}
