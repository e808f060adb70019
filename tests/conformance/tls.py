"""Links with keys, from the protocol page. Python's ssl module has no custom extensions, so this calls OpenSSL."""
import ctypes
import hashlib
import socket
from ctypes import POINTER, c_int, c_long, c_size_t, c_uint, c_void_p
from pathlib import Path
from typing import NamedTuple

ROLES = ("node", "agent", "output", "viewer", "admin")
ED25519 = 1087
CREDENTIAL_EXTENSION = 0xFFFB
IN_CLIENT_HELLO_AND_ENCRYPTED_EXTENSIONS = 0x80 | 0x400
VOUCHER_BYTES = 145
WANT_READ = 2
SET_GROUPS_LIST = 92
BUFFER_BYTES = 1 << 16
Add = ctypes.CFUNCTYPE(c_int, c_void_p, c_uint, c_uint, POINTER(c_void_p), POINTER(c_size_t))
Parse = ctypes.CFUNCTYPE(c_int, c_void_p, c_uint, c_uint, c_void_p, c_size_t)
OPENSSL = ctypes.CDLL("libssl.so.3")


def pointer(function: str, *arguments: object) -> c_void_p:
    """Calls a function that returns one."""
    getattr(OPENSSL, function).restype = c_void_p
    return c_void_p(getattr(OPENSSL, function)(*arguments))


def bare_certificate(key: c_void_p) -> c_void_p:
    certificate = pointer("X509_new")
    for end in "X509_getm_notBefore", "X509_getm_notAfter":
        OPENSSL.ASN1_TIME_set(pointer(end, certificate), c_long(0))
    OPENSSL.X509_set_pubkey(certificate, key)
    OPENSSL.X509_sign(certificate, key, None)
    return certificate


def is_signed_by(signer: bytes, text: bytes, signature: bytes) -> bool:
    key = pointer("EVP_PKEY_new_raw_public_key", ED25519, None, signer, c_size_t(len(signer)))
    checker = pointer("EVP_MD_CTX_new")
    OPENSSL.EVP_DigestVerifyInit(checker, None, None, None, key)
    return bool(OPENSSL.EVP_DigestVerify(checker, signature, c_size_t(len(signature)), text, c_size_t(len(text))) == 1)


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

    def __init__(self, grant: bytes, secret: bytes) -> None:
        private, self._authority, voucher = secret[:32], secret[32:64], secret[64:]
        self._credential = ctypes.create_string_buffer(voucher + grant, len(voucher + grant))
        self._peer_credential = b""
        self._buffer = ctypes.create_string_buffer(BUFFER_BYTES)
        self._callbacks = Add(self._give_credential), Parse(self._take_credential)
        context = pointer("SSL_CTX_new", pointer("TLS_client_method"))
        OPENSSL.SSL_CTX_ctrl(context, SET_GROUPS_LIST, c_long(0), b"P-256:X25519")
        OPENSSL.SSL_CTX_add_custom_ext(context, CREDENTIAL_EXTENSION, IN_CLIENT_HELLO_AND_ENCRYPTED_EXTENSIONS,
                                       self._callbacks[0], None, None, self._callbacks[1], None)
        key = pointer("EVP_PKEY_new_raw_private_key", ED25519, None, private, c_size_t(len(private)))
        OPENSSL.SSL_CTX_use_certificate(context, bare_certificate(key))
        OPENSSL.SSL_CTX_use_PrivateKey(context, key)
        self._ssl = pointer("SSL_new", context)
        self._from_peer, self._to_peer = (pointer("BIO_new", pointer("BIO_s_mem")) for _ in range(2))
        OPENSSL.SSL_set_bio(self._ssl, self._from_peer, self._to_peer)

    def _give_credential(self, _ssl: int, _type: int, _message: int, data: "ctypes._Pointer[c_void_p]",
                         length: "ctypes._Pointer[c_size_t]") -> int:
        data[0], length[0] = ctypes.addressof(self._credential), len(self._credential)
        return 1

    def _take_credential(self, _ssl: int, _type: int, _message: int, data: int, length: int) -> int:
        self._peer_credential = ctypes.string_at(data, length)
        return 1

    def _peer_is_a_node(self) -> bool:
        voucher, grant = self._peer_credential[:VOUCHER_BYTES], self._peer_credential[VOUCHER_BYTES:]
        shown, length = ctypes.create_string_buffer(32), c_size_t(32)
        key = pointer("X509_get0_pubkey", pointer("SSL_get0_peer_certificate", self._ssl))
        OPENSSL.EVP_PKEY_get_raw_public_key(key, shown, ctypes.byref(length))
        return (voucher[:16] == bytes([ROLES.index("node") + 1]) + hashlib.sha256(grant).digest()[:15]
                and voucher[17:49] == shown.raw and is_signed_by(self._authority, voucher[:-64], voucher[-64:]))

    def shake_hands(self, stream: socket.socket) -> None:
        while (result := OPENSSL.SSL_connect(self._ssl)) != 1:
            self._expect_more(result)
            stream.sendall(self._drain("BIO_read", self._to_peer))
            if not (records := stream.recv(BUFFER_BYTES)):
                raise ConnectionError("closed in the handshake")
            OPENSSL.BIO_write(self._from_peer, records, len(records))
        if not self._peer_is_a_node():
            raise ConnectionError("the peer is no node of this cluster")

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
