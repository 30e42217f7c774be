"""Starts Janus with only its AudioBridge plugin, and sends requests to it."""

import ctypes
import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import websocket

LOOPBACK_ADDRESS = "127.0.0.1"
WEBSOCKET_PORT = 8188

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
PR_SET_PDEATHSIG = 1
SIOCSIFFLAGS = 0x8914
IFF_UP = 1

libc = ctypes.CDLL(None, use_errno=True)


def enter_network_namespace() -> None:
    """Move this process into a new network namespace and enable its loopback interface."""
    if libc.unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWUSER | CLONE_NEWNET) failed")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def set_parent_death_signal() -> None:
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def write_configuration(directory: Path) -> None:
    """Write a configuration that loads only AudioBridge and the WebSocket transport."""
    module_types = ("plugins", "transports", "events", "loggers")
    for module_type in module_types:
        (directory / module_type).mkdir()
    for module in ("plugins/libjanus_audiobridge.so", "transports/libjanus_websockets.so"):
        module_path = next(Path("/usr/lib").glob(f"*/janus/{module}"), None)
        if module_path is None:
            raise FileNotFoundError(f"no file matches /usr/lib/*/janus/{module}")
        (directory / module).symlink_to(module_path)
    module_settings = "".join(f'{name}_folder = "{directory / name}"\n' for name in module_types)
    (directory / "janus.jcfg").write_text(
        f'general: {{\n{module_settings}interface = "{LOOPBACK_ADDRESS}"\ndebug_level = 3\n'
        "debug_colors = false\nsession_timeout = 0\nreclaim_session_timeout = 86400\n}\n"
    )
    (directory / "janus.plugin.audiobridge.jcfg").write_text(
        f'general: {{\nlocal_ip = "{LOOPBACK_ADDRESS}"\nrtp_port_range = "10000-30000"\n}}\n'
    )
    (directory / "janus.transport.websockets.jcfg").write_text(
        f'general: {{\njson = "compact"\nws = true\nws_port = {WEBSOCKET_PORT}\n'
        f'ws_ip = "{LOOPBACK_ADDRESS}"\nwss = false\n}}\nadmin: {{\nadmin_ws = false\n}}\n'
    )


@contextmanager
def run_janus(cpus: Sequence[int]) -> Iterator[int]:
    """Start Janus on cpus, yield its process ID and kill it on exit."""

    def configure_child() -> None:
        os.sched_setaffinity(0, cpus)
        set_parent_death_signal()

    with tempfile.TemporaryDirectory(prefix="janus_") as directory_name:
        directory = Path(directory_name)
        write_configuration(directory)
        log_path = directory / "janus.log"
        with log_path.open("wb") as log_file:
            process = subprocess.Popen(
                ["janus", "-F", directory_name, "-C", str(directory / "janus.jcfg")],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                preexec_fn=configure_child,
            )
        try:
            wait_for_websocket(process, timeout_seconds=15)
            yield process.pid
            if process.poll() is not None:
                raise RuntimeError(f"janus exited with status {process.returncode} during the run")
        except Exception:
            print(log_path.read_text(errors="replace")[-4000:], file=sys.stderr)
            raise
        finally:
            process.kill()
            process.wait()


def wait_for_websocket(process: subprocess.Popen[bytes], timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while process.poll() is None and time.monotonic() < deadline:
        try:
            socket.create_connection((LOOPBACK_ADDRESS, WEBSOCKET_PORT), timeout=1).close()
            return
        except ConnectionRefusedError:
            time.sleep(0.05)
    raise RuntimeError(
        f"janus did not listen on port {WEBSOCKET_PORT} within "
        f"{timeout_seconds} s (exit status {process.returncode})"
    )


def send_request(connection: websocket.WebSocket, **fields: object) -> dict[str, Any]:
    """Send one request and return its first response that is not an acknowledgement."""
    transaction = os.urandom(8).hex()
    connection.send(json.dumps({**fields, "transaction": transaction}))
    while True:
        response: dict[str, Any] = json.loads(connection.recv())
        if response["janus"] == "error":
            raise RuntimeError(f"request {fields} failed: {response['error']}")
        if response.get("transaction") == transaction and response["janus"] != "ack":
            return response


def send_audio_bridge_request(**body: object) -> dict[str, Any]:
    """Send body in a new session. Values of None are omitted, which selects the default.

    The session outlives its connection because reclaim_session_timeout is set. Janus then discards
    the O(room_size^2) join notifications instead of buffering them.
    """
    body = {key: value for key, value in body.items() if value is not None}
    with closing(websocket.WebSocket()) as connection:
        connection.connect(
            f"ws://{LOOPBACK_ADDRESS}:{WEBSOCKET_PORT}",
            socket=socket.create_connection((LOOPBACK_ADDRESS, WEBSOCKET_PORT), timeout=30),
            subprotocols=["janus-protocol"],
        )
        session_id = send_request(connection, janus="create")["data"]["id"]
        handle_id = send_request(
            connection, janus="attach", session_id=session_id, plugin="janus.plugin.audiobridge"
        )["data"]["id"]
        response: dict[str, Any] = send_request(
            connection, janus="message", session_id=session_id, handle_id=handle_id, body=body
        )["plugindata"]["data"]
    if "error" in response:
        raise RuntimeError(f"AudioBridge request {body} failed: {response['error']}")
    return response
