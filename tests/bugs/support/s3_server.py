"""An S3 server on loopback with whole-object PUT, GET and DELETE, and ListObjectsV2. It can stop answering."""

import http.server
import threading
import time
import urllib.parse

HEADERS = {"ETag": '"0"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}


class S3Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), S3Handler)
        self.objects: dict[str, bytes] = {}
        # Each request waits for this event.
        self.is_answering = threading.Event()
        self.is_answering.set()
        # Of each GET of an object.
        self.read_delay_s = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A client closes its connection after a timeout."""

    def list_variables(self) -> dict[str, str]:
        """The keys are explicit, so that a client never asks for a machine's role."""
        return {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
        }


class S3Handler(http.server.BaseHTTPRequestHandler):
    server: S3Server
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: object) -> None:
        """The script's output has only its steps."""

    def parse_request(self) -> bool:
        self.server.is_answering.wait()
        return super().parse_request()

    def get_key(self) -> str:
        return urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).split("/", 2)[2]

    def send_reply(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        for name, value in {**HEADERS, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def format_listing(self, prefix: str, has_delimiter: bool) -> str:
        items = set()
        for key, body in self.server.objects.copy().items():
            name, delimiter, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and has_delimiter and delimiter:
                items.add(f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                fields = f"<Key>{key}</Key><Size>{len(body)}</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"
                items.add(f"<Contents>{fields}</Contents>")
        return f"<ListBucketResult>{''.join(sorted(items))}</ListBucketResult>"

    def do_PUT(self) -> None:
        size_bytes = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(size_bytes)) == size_bytes:
            self.server.objects[self.get_key()] = body
            self.send_reply(200)

    def do_DELETE(self) -> None:
        self.server.objects.pop(self.get_key(), None)
        self.send_reply(204)

    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" in query:
            self.send_reply(200, self.format_listing(query.get("prefix", ""), "delimiter" in query).encode())
        elif (body := self.server.objects.get(self.get_key())) is None:
            self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            time.sleep(self.server.read_delay_s)
            self.send_reply(200, body)
