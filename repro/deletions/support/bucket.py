"""An S3 mock on loopback with one bucket in memory: ranged GET, conditional PUT, listing and multi-object delete."""
from __future__ import annotations

import email.utils
import hashlib
import http.server
import re
import threading
import urllib.parse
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

    def handle_request(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        self.key = urllib.parse.unquote(url.path)[1:].partition("/")[2]
        self.query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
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
    """Sets AWS_ENDPOINT_URL for the child processes. Requests wait while is_responsive is clear, and get 503 while is_failing is set."""

    request_queue_size = 256

    def __init__(self, context: Context) -> None:
        super().__init__(("127.0.0.1", find_free_port()), RequestHandler)
        self.objects, self.lock = {}, threading.Lock()
        self.is_failing, self.is_responsive = False, threading.Event()
        self.is_responsive.set()
        context.archive_url = "s3://backups/production"
        context.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}", "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_REGION": "us-east-1",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """Ignores the connections that a client has closed."""

    def build_response(self, request: RequestHandler) -> Response:
        if "Authorization" not in request.headers:
            return build_error(403, "AccessDenied")
        self.is_responsive.wait()
        if self.is_failing:
            return build_error(503, "ServiceUnavailable")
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
