"""Additions to small_chain: deploy/nginx.conf before a node, with only its addresses and its certificate filled in."""

import shutil
import socket
import ssl
import subprocess

from client_tools import CHECKOUT, give_up
from small_chain import CHILDREN, DIR, sh, until

UPGRADE = b"GET /stream HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n"
CERTIFICATE = f"{DIR}/fullchain.pem"


def nginx(node):
    """It listens on port 443 of this script's namespace."""
    shutil.which("nginx") and shutil.which("openssl") or give_up("it needs nginx and openssl")
    sh(
        f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {DIR}/privkey.pem -out {CERTIFICATE} "
        "-subj /CN=localhost -addext subjectAltName=IP:127.0.0.1,IP:::1 -addext basicConstraints=CA:FALSE 2>/dev/null"
    )
    shipped = open(f"{CHECKOUT}/deploy/nginx.conf").read()
    shipped = shipped.replace("127.0.0.1:7401", f"127.0.0.1:{node.port}").replace("/etc/ssl/tidewater", DIR)
    paths = "".join(f"{kind}_temp_path {DIR}/nginx-{kind};" for kind in ["client_body", "proxy"])
    with open(f"{DIR}/nginx.conf", "w") as file:
        file.write(
            f"daemon off; master_process off; pid {DIR}/nginx.pid; events {{ worker_connections 8000; }}"
            f"http {{ {paths}\n{shipped}\n}}"
        )
    words = ["nginx", "-e", f"{DIR}/nginx.log", "-c", f"{DIR}/nginx.conf"]
    CHILDREN.append(subprocess.Popen(["sh", "-c", 'ulimit -n $(ulimit -Hn); exec "$@"', "-", *words]))
    until(lambda: socket.socket().connect_ex(("127.0.0.1", 443)) == 0, 10) or give_up("nginx does not start")


def secure(host="127.0.0.1", source=None, port=0):
    link = socket.create_connection((host, 443), 10, source and (source, port))
    return ssl.create_default_context(cafile=CERTIFICATE).wrap_socket(link, server_hostname=host)


def upgrade(link):
    """Asks for a stream, and gives the HTTP status."""
    link.sendall(UPGRADE)
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := link.recv(1)):
        head += byte
    return int(head.split()[1]) if head else 0
