"""As much of an RTSP camera as a client needs: it relays one ffmpeg's RTP to it, over TCP."""
import base64
import itertools
import re
import select
import socket
import threading
import time
from collections.abc import Container
from contextlib import suppress


class RtspCamera:
    """`ports` are where the encoder sends each track."""

    def __init__(self, ports: list[int], description: str, login: str, host: str = "127.0.0.1") -> None:
        self.description, self.login = description, base64.b64encode(login.encode()).decode()
        self.loses: Container[int] = ()  # which packets of its first track, from 0
        self.answers_after = 0.0  # seconds
        self.sessions = 0  # that have begun
        self.abandoned: list[socket.socket] = []
        self.abandons = threading.Event()
        self.listener = socket.create_server((host, 0))
        self.port = self.listener.getsockname()[1]
        self.channels = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2 * len(ports))]
        for number, channel in enumerate(self.channels):
            channel.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
            channel.bind((host, ports[number // 2] + number % 2))
        threading.Thread(target=self.serve, daemon=True).start()

    def close(self) -> None:
        for one in (self.listener, *self.channels, *self.abandoned):
            one.close()

    def abandon_session(self) -> None:
        """Its connection stays open, and carries nothing more."""
        self.abandons.set()

    def serve(self) -> None:
        with suppress(OSError, ValueError):
            while True:
                with self.listener.accept()[0] as client, suppress(ConnectionError):
                    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    while request := client.recv(4096).decode():
                        client.sendall(self.answer(request).encode())
                        if request.startswith("PLAY"):
                            self.sessions += 1
                            self.relay(client)
                            self.abandoned.append(client.dup())
                            self.abandons.clear()
                            break

    def answer(self, request: str) -> str:
        time.sleep(self.answers_after)
        headers = dict(re.findall(r"(\S+): (.*)\r", request))
        status, extra, body = "200 OK", "Session: 1\r\n", ""
        if headers.get("Authorization") != f"Basic {self.login}":
            status, extra = "401 Unauthorized", 'WWW-Authenticate: Basic realm="camera"\r\n'
        elif request.startswith("DESCRIBE"):
            body = self.description
        elif request.startswith("SETUP"):
            extra += f"Transport: {headers['Transport']}\r\n"
        return f"RTSP/1.0 {status}\r\nCSeq: {headers['CSeq']}\r\n{extra}Content-Length: {len(body)}\r\n\r\n{body}"

    def relay(self, client: socket.socket) -> None:
        numbers = itertools.count()
        while not self.abandons.is_set():
            for channel in select.select(self.channels, [], [], 1)[0]:
                packet, index = channel.recv(65536), self.channels.index(channel)
                if index > 0 or next(numbers) not in self.loses:
                    client.sendall(b"$" + bytes([index]) + len(packet).to_bytes(2, "big") + packet)
