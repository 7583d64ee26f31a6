"""TLS 1.3 between memory buffers, so that one system call moves many records and the selector sees all unread data."""

import math
import ssl
from contextlib import suppress
from pathlib import Path

from .configuration import ClientConfiguration
from .errors import ConfigurationError

MAX_RECORD_LENGTH = 16 * 1024
CA_CHECK_INTERVAL_S = 1.0


class TrustedCertificates:
    """The CAs in ca.crt. Each new connection uses the file's current contents, so the CA can change while trading."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._check_time_s = -math.inf
        try:
            self._contents = path.read_bytes()
            self._context = _create_context(path)
        except OSError as error:
            raise ConfigurationError(f"{path}: cannot load the CA certificates that TLS needs: {error}") from error

    def load_context(self) -> ssl.SSLContext:
        with suppress(OSError):  # The previous CAs remain in use while the file is missing or partly written.
            contents = self._path.read_bytes()
            if contents != self._contents:
                self._context = _create_context(self._path)
                self._contents = contents
        return self._context

    def is_retired(self, stream: "TlsStream", now_s: float) -> bool:
        """Return whether the CA that may have verified the server of `stream` has left the file."""
        if now_s - self._check_time_s >= CA_CHECK_INTERVAL_S:
            self._check_time_s = now_s
            self.load_context()
        return not stream.accept_context(self._context)


def load_trusted_certificates(configuration: ClientConfiguration) -> TrustedCertificates | None:
    """Return None if no replica's address uses TLS."""
    for addresses in configuration.addresses.values():
        for host, port in addresses:
            if configuration.tls.is_enabled_for(host):
                if configuration.ca_path is None:
                    raise ConfigurationError(f"{host}:{port} uses TLS, but ca_path is None")
                return TrustedCertificates(configuration.ca_path)
    return None


class TlsStream:
    """One end of a TLS connection. Its methods raise OSError when the connection fails."""

    def __init__(self, context: ssl.SSLContext, server_host: str | None) -> None:
        """The server's certificate must name `server_host`. With None, this end is the server."""
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_host is None, server_host)
        self._is_established = False
        self._context = context

    def accept_context(self, context: ssl.SSLContext) -> bool:
        """Return False if `context` lacks a CA that may have verified the server. Python exposes only its issuer."""
        if context is self._context or not self._is_established:
            return True
        authorities = list(zip(self._context.get_ca_certs(), self._context.get_ca_certs(binary_form=True), strict=True))
        issuer = (self._tls.getpeercert() or {}).get("issuer")
        issuers = {encoded for fields, encoded in authorities if fields["subject"] == issuer}
        if not (issuers or {encoded for _, encoded in authorities}) <= set(context.get_ca_certs(binary_form=True)):
            return False
        self._context = context
        return True

    def encrypt(self, plaintext: bytearray) -> bytes:
        """Return the records to send. Empties `plaintext` unless the handshake is still in progress."""
        if not self._is_established:
            self._continue_handshake()
        while self._is_established and plaintext:
            del plaintext[: self._tls.write(plaintext)]
        return self._outgoing.read()

    def decrypt(self, ciphertext: bytes) -> bytes:
        """Return the plaintext of every record that `ciphertext` completes."""
        self._incoming.write(ciphertext)
        if not self._is_established:
            self._continue_handshake()
        chunks = []
        with suppress(ssl.SSLWantReadError):
            while self._is_established and (self._incoming.pending or self._tls.pending()):
                chunk = self._tls.read(MAX_RECORD_LENGTH)
                if not chunk:  # A close_notify, which the end of the TCP stream follows.
                    break
                chunks.append(chunk)
        return b"".join(chunks)

    def _continue_handshake(self) -> None:
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return
        except ssl.SSLCertVerificationError as error:
            raise ConnectionError(f"the server's certificate failed verification: {error.verify_message}") from error
        except ssl.SSLError as error:
            raise ConnectionError(
                f"the TLS handshake failed with {error.reason}; both ends need the same tls setting"
            ) from error
        self._is_established = True


def _create_context(ca_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # As in Java, ca.crt may hold an intermediate CA.
    context.load_verify_locations(ca_path)
    return context
