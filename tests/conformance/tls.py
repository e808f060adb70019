"""Links with keys, from the protocol page. Python's ssl module has no pre-shared keys, so this calls OpenSSL."""
import ctypes
import socket
from ctypes import POINTER, c_char_p, c_int, c_long, c_size_t, c_void_p
from pathlib import Path
from typing import NamedTuple

ROLES = ("node", "agent", "output", "viewer", "admin")
TLS_1_3 = 0x0304
AES_128_GCM_SHA256 = b"\x13\x01"
WANT_READ = 2
SET_GROUPS_LIST = 92
BUFFER_BYTES = 1 << 16
UseSession = ctypes.CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_void_p), POINTER(c_size_t), POINTER(c_void_p))
OPENSSL = ctypes.CDLL("libssl.so.3")


def pointer(function: str, *arguments: object) -> c_void_p:
    """Calls a function that returns one."""
    getattr(OPENSSL, function).restype = c_void_p
    return c_void_p(getattr(OPENSSL, function)(*arguments))


CONTEXT = pointer("SSL_CTX_new", pointer("TLS_client_method"))
OPENSSL.SSL_CTX_set_ciphersuites(CONTEXT, b"TLS_AES_128_GCM_SHA256")
OPENSSL.SSL_CTX_ctrl(CONTEXT, SET_GROUPS_LIST, c_long(0), b"P-256:X25519")


class Key(NamedTuple):
    role: int
    serial: bytes
    name: str
    cameras: list[str]
    secret: bytes

    @classmethod
    def of_run(cls, folder: Path, role: str) -> "Key | None":
        """None in a run without keys."""
        path = folder / "keys" / f"{role}.key"
        if not path.exists():
            return None
        lines = [line.partition(" ")[::2] for line in path.read_text().splitlines()]
        fields = {field: value for field, value in lines}
        return cls(ROLES.index(fields["role"]) + 1, bytes.fromhex(fields["serial"]), fields["name"],
                   [value for field, value in lines if field == "camera"], bytes.fromhex(fields["secret"]))


class Tls:
    """Turns bytes into records and back, and leaves the socket to its caller. It offers no ALPN name."""

    def __init__(self, identity: bytes, secret: bytes) -> None:
        self._identity = ctypes.create_string_buffer(identity, len(identity))
        self._secret = secret
        self._buffer = ctypes.create_string_buffer(BUFFER_BYTES)
        self._callback = UseSession(self._use_session)
        self._ssl = pointer("SSL_new", CONTEXT)
        OPENSSL.SSL_set_psk_use_session_callback(self._ssl, self._callback)
        self._from_peer, self._to_peer = (pointer("BIO_new", pointer("BIO_s_mem")) for _ in range(2))
        OPENSSL.SSL_set_bio(self._ssl, self._from_peer, self._to_peer)

    def _use_session(self, _ssl: int, _digest: int, identity: "ctypes._Pointer[c_void_p]",
                     length: "ctypes._Pointer[c_size_t]", result: "ctypes._Pointer[c_void_p]") -> int:
        session = pointer("SSL_SESSION_new")
        OPENSSL.SSL_SESSION_set1_master_key(session, c_char_p(self._secret), c_size_t(len(self._secret)))
        OPENSSL.SSL_SESSION_set_cipher(session, pointer("SSL_CIPHER_find", self._ssl, AES_128_GCM_SHA256))
        OPENSSL.SSL_SESSION_set_protocol_version(session, TLS_1_3)
        identity[0], length[0], result[0] = ctypes.addressof(self._identity), len(self._identity), session
        return 1

    def shake_hands(self, stream: socket.socket) -> None:
        while (result := OPENSSL.SSL_connect(self._ssl)) != 1:
            self._expect_more(result)
            stream.sendall(self._drain("BIO_read", self._to_peer))
            if not (records := stream.recv(BUFFER_BYTES)):
                raise ConnectionError("closed in the handshake")
            OPENSSL.BIO_write(self._from_peer, records, len(records))
        if not OPENSSL.SSL_session_reused(self._ssl):
            raise ConnectionError("the node did not use the key")

    def seal(self, data: bytes) -> bytes:
        OPENSSL.SSL_write(self._ssl, data, len(data))
        return self._drain("BIO_read", self._to_peer)

    def unseal(self, records: bytes) -> bytes:
        OPENSSL.BIO_write(self._from_peer, records, len(records))
        return self._drain("SSL_read", self._ssl)

    def _drain(self, read: str, source: c_void_p) -> bytes:
        pieces = []
        while (count := getattr(OPENSSL, read)(source, self._buffer, BUFFER_BYTES)) > 0:
            pieces.append(ctypes.string_at(self._buffer, count))
        return b"".join(pieces)

    def _expect_more(self, result: int) -> None:
        if OPENSSL.SSL_get_error(self._ssl, result) != WANT_READ:
            OPENSSL.ERR_clear_error()
            raise ConnectionError("the handshake failed")
