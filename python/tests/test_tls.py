"""TLS: the rule that selects it, and the client against a real cluster that uses it on every port."""

import asyncio
import dataclasses
import selectors
import signal
import socket
import ssl
import tempfile
import time
import unittest
from pathlib import Path

from cluster_fixture import ClusterTestCase
from local_cluster import run_command
from rakestone import (
    AsyncGatewayClient,
    ClientConfiguration,
    ClientTerminatedError,
    ConfigurationError,
    EventType,
    GatewayClient,
    Key,
    Route,
    TlsMode,
)
from rakestone._frame_socket import FrameSocket
from rakestone._tls import TlsStream, TrustedCertificates
from rakestone._wire import encode_frame
from support import KEY_TEXT, TIMEOUT_S, poll_until, submit_buy, wait_for_event


class TlsModeTest(unittest.TestCase):
    def test_auto_selects_tls_for_every_host_but_loopback(self) -> None:
        for host in ("127.0.0.1", "127.8.0.1", "::1", "::ffff:127.0.0.1", "localhost", "LocalHost"):
            self.assertEqual([mode.is_enabled_for(host) for mode in TlsMode], [False, True, False], host)
        for host in ("192.0.2.1", "2001:db8::1", "gateway-a", "127.0.0.1.example", "localhost.example", "0.0.0.0"):
            self.assertEqual([mode.is_enabled_for(host) for mode in TlsMode], [True, True, False], host)

    def test_unusable_ca_file_is_an_error_before_any_connection(self) -> None:
        ca_path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "ca.crt"
        addresses = {1: [("127.0.0.1", 1)]}
        configuration = ClientConfiguration(Key.parse(KEY_TEXT), ["A"], {"ALPHA": Route(1, 1)}, addresses, TlsMode.ON)
        with self.assertRaisesRegex(ConfigurationError, "127.0.0.1:1 uses TLS, but ca_path is None"):
            GatewayClient(configuration)
        with self.assertRaisesRegex(ConfigurationError, "ca.crt: cannot load.*No such file"):
            GatewayClient(dataclasses.replace(configuration, ca_path=ca_path))
        ca_path.write_text("not PEM")
        with self.assertRaisesRegex(ConfigurationError, "ca.crt: cannot load.*no certificate"):
            GatewayClient(dataclasses.replace(configuration, ca_path=ca_path))


class TlsClusterTest(ClusterTestCase):
    cluster_options = ("--tls",)

    def run_keys_command(self, *arguments: str) -> None:
        run_command("keys", *arguments, "--config", self.cluster.configuration_path)

    def assert_status(self, configuration: ClientConfiguration, expected_text: str) -> None:
        with GatewayClient(configuration) as client:
            poll_until(client, lambda _: expected_text in client.describe_status())
            self.assertFalse(client.is_ready)

    def test_failover_after_crash_loses_and_repeats_nothing(self) -> None:
        self.addCleanup(self.cluster.start_nodes)
        self.verify_failover(1, self.cluster.find_primary_pid(), signal.SIGKILL)

    def test_running_client_follows_a_new_ca(self) -> None:
        client = self.connect_client(2)
        ca_path = self.cluster.directory / "keys/ca.crt"
        old_ca_path = ca_path.with_name("old-ca.crt")
        old_ca_path.write_bytes(ca_path.read_bytes())
        self.run_keys_command("add-ca")
        self.run_keys_command("issue", "--renew")
        self.run_keys_command("retire-ca")

        for connection in client._sessions[1]._direct_connections:
            connection.disconnect("the test forces a handshake")
        submit_buy(client)
        wait_for_event(client, EventType.ACCEPTED)
        self.assert_status(dataclasses.replace(client.configuration, ca_path=old_ca_path), "failed verification")

    def test_client_ends_a_connection_whose_ca_has_left_its_file(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 4)
        key_directory = self.cluster.directory / "keys"
        ca_path = key_directory / "client-ca.crt"
        ca_path.write_bytes((key_directory / "ca.crt").read_bytes())
        with GatewayClient(dataclasses.replace(configuration, ca_path=ca_path)) as client:
            poll_until(client, lambda _: client.is_ready)

            ca_path.write_bytes((key_directory / "venue-1.crt").read_bytes())

            poll_until(client, lambda _: not client.is_ready and "failed verification" in client.describe_status())

    def test_asyncio_client_trades(self) -> None:
        async def submit_order() -> EventType:
            async with await AsyncGatewayClient.connect(self.cluster.configuration_path, 3, None, TIMEOUT_S) as client:
                submit_buy(client)
                return (await client.poll(TIMEOUT_S))[0].type

        self.assertEqual(asyncio.run(submit_order()), EventType.ACKED)

    def test_status_names_a_host_that_the_certificate_lacks(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 4)
        addresses = {1: [("localhost", port) for _, port in configuration.addresses[1]]}
        self.assert_status(dataclasses.replace(configuration, addresses=addresses), "not valid for 'localhost'")

    def test_plaintext_client_is_told_about_tls(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 5)
        client = self.enterContext(GatewayClient(dataclasses.replace(configuration, tls=TlsMode.OFF)))
        with self.assertRaisesRegex(ClientTerminatedError, "REFUSED: this port requires TLS"):
            poll_until(client, len)

    def test_standby_relays_to_an_unreachable_primary(self) -> None:
        configuration = ClientConfiguration.read(self.cluster.configuration_path, 6)
        closed_socket = self.enterContext(socket.socket())
        closed_socket.bind(("127.0.0.1", 0))
        addresses = list(configuration.addresses[1])
        addresses[self.cluster.find_primary_id()] = closed_socket.getsockname()
        with GatewayClient(dataclasses.replace(configuration, addresses={1: addresses})) as client:
            submit_buy(client, client_order_id=1)
            wait_for_event(client, EventType.ACCEPTED)

    def test_invalid_mode_names_the_key(self) -> None:
        path = self.cluster.directory / "invalid.toml"
        path.write_text(self.cluster.configuration_path.read_text().replace('tls = "on"', 'tls = "yes"'))
        with self.assertRaisesRegex(ConfigurationError, "invalid.toml: tls must be .* but is 'yes'"):
            ClientConfiguration.read(path, 1)

    def test_frames_cross_full_socket_buffers_and_record_boundaries(self) -> None:
        key_directory = self.cluster.directory / "keys"
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(key_directory / "venue-1.crt", key_directory / "venue-1.tls.key")
        client_context = TrustedCertificates(key_directory / "ca.crt").load_context()
        selector = self.enterContext(selectors.DefaultSelector())
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        client_socket = socket.create_connection(listener.getsockname())
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        sender = FrameSocket(client_socket, selector, None, TlsStream(client_context, "127.0.0.1"))
        receiver = FrameSocket(listener.accept()[0], selector, None, TlsStream(server_context, None))
        self.addCleanup(sender.close)
        self.addCleanup(receiver.close)
        expected_frames = [(7, bytes([index % 256]) * index) for index in range(1500)]
        sender.output += b"".join(encode_frame(*frame) for frame in expected_frames)

        frames: list[tuple[int, bytes]] = []
        deadline_s = time.monotonic() + TIMEOUT_S
        while len(frames) < len(expected_frames) and time.monotonic() < deadline_s:
            for end in (sender, receiver):
                end.flush()
                frames += end.read_frames()

        self.assertEqual(frames, expected_frames)
        self.assertEqual(sender.unsent_length, 0)
