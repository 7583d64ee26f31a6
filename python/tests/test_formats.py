"""Prices, keys, the handshake and cluster.toml."""

import re
import struct
import tempfile
import unittest
from pathlib import Path

from rakestone import (
    ClientConfiguration,
    ConfigurationError,
    Event,
    EventType,
    Key,
    OrderInstructions,
    Reason,
    Route,
    Side,
    VenueDetails,
    format_price,
    parse_price,
)
from rakestone._handshake import Handshake
from rakestone._wire import MessageType, decode_event
from support import KEY_TEXT

SPECIFICATION = (Path(__file__).parents[2] / "docs/using/protocol.md").read_text(encoding="utf-8")

CONFIGURATION = """
key_directory = "."
strategies = [{id = 3, accounts = ["A"]}, {id = 4, accounts = ["A"]}]
venues = [{id = 1, name = "ALPHA"}, {id = 2, name = "BRAVO"}, {id = 3, name = "CHARLIE"}]
sessions = [
    {venue = "ALPHA", group = 1},
    {venue = "ALPHA", group = 2, accounts = ["A"]},
    {venue = "BRAVO", group = 1},
    {venue = "CHARLIE", group = 1, accounts = ["B"]},
]
groups = [
    {id = 1, replicas = [{strategy_address = "7001"}, {strategy_address = "[::1]:7002"}]},
    {id = 2, replicas = [{strategy_address = "localhost:7003"}]},
]
"""


class SpecificationTest(unittest.TestCase):
    def test_handshake_matches_the_test_vector(self) -> None:
        bodies = re.findall(r"^\w+ +[0-9a-f]{8} ([0-9a-f]+)$", SPECIFICATION, re.MULTILINE)
        hello, challenge, response, welcome = map(bytes.fromhex, bodies)
        handshake = Handshake(Key.parse(KEY_TEXT), b"\xaa" * 16, protocol_version=1)
        self.assertEqual(handshake.hello, hello)
        self.assertEqual(handshake.answer_challenge(challenge), response)
        self.assertTrue(handshake.verify_welcome(welcome))
        self.assertFalse(handshake.verify_welcome(response))

    def test_invalid_tag_is_refused(self) -> None:
        for tag in ("x" * 17, "caf\u00e9", "a\nb"):
            with self.subTest(tag), self.assertRaisesRegex(ValueError, "user_tag must be at most 16 printable"):
                OrderInstructions(user_tag=tag)

    def test_late_execution_has_its_order(self) -> None:
        fields = (7, 1, 1, -5, 10, 20, 0, EventType.FILLED, Reason.PREVIOUS_DAY, 99)
        body = struct.pack("<qqqqqqHBBq24s24sB", *fields, b"MAIN", b"XYZ", Side.SELL)
        event = decode_event(1, MessageType.NAMED_EXECUTION_EVENT, body)
        self.assertEqual(event, Event(1, *fields, account="MAIN", symbol="XYZ", side=Side.SELL))

    def test_venue_details_follow_an_event_and_must_be_complete(self) -> None:
        fields = (7, 1, 1, 5, 10, 20, 0, EventType.FILLED, Reason.NONE, 99)
        body = struct.pack("<qqqqqqHBBq24s24sBqBBB", *fields, b"MAIN", b"XYZ", Side.SELL, 123, 3, 2, 4) + b"O-7E9text"
        event = decode_event(1, MessageType.NAMED_EXECUTION_EVENT, body)
        self.assertEqual((event.side, event.venue_details), (Side.SELL, VenueDetails("O-7", "E9", 123, "text")))
        with self.assertRaisesRegex(ValueError, "have 8 characters, expected 9"):
            decode_event(1, MessageType.NAMED_EXECUTION_EVENT, body[:-1])

    def test_reason_codes_match_the_specification(self) -> None:
        (row,) = re.findall(r"^\| Reason \|.*", SPECIFICATION, re.MULTILINE)
        expected = {name: int(code) for code, name in re.findall(r"(\d+) `(\w+)`", row)}
        self.assertEqual({reason.name: reason.value for reason in Reason if reason is not Reason.UNKNOWN}, expected)


class PriceTest(unittest.TestCase):
    def test_prices_round_trip(self) -> None:
        for text, price in (("101.25", 1012500), ("0", 0), ("100", 1000000), ("-0.0001", -1)):
            self.assertEqual((parse_price(text), format_price(price)), (price, text))

    def test_inexact_or_malformed_price_is_refused(self) -> None:
        for text in ("1.00001", "", "1e3", "1,5", "nan"):
            with self.subTest(text), self.assertRaises(ValueError):
                parse_price(text)


class ConfigurationTest(unittest.TestCase):
    def read_configuration(self, text: str, strategy_id: int = 3) -> ClientConfiguration:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / f"strategy-{strategy_id}.key").write_text(KEY_TEXT + "\r\n")
        (directory / "cluster.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
        return ClientConfiguration.read(directory / "cluster.toml", strategy_id)

    def test_session_that_lists_the_account_overrides_the_default(self) -> None:
        configuration = self.read_configuration(CONFIGURATION)
        self.assertEqual(configuration.routes, {"ALPHA": Route(1, 2), "BRAVO": Route(2, 1)})
        self.assertEqual(configuration.addresses, {1: [("127.0.0.1", 7001), ("::1", 7002)], 2: [("localhost", 7003)]})

    def test_spare_session_is_no_default(self) -> None:
        spare = '{venue = "BRAVO", group = 2, fix = {spare_for = 9}},'
        configuration = self.read_configuration(
            CONFIGURATION.replace('{venue = "CHARLIE"', spare + '{venue = "CHARLIE"')
        )
        self.assertEqual(configuration.routes["BRAVO"], Route(2, 1))

    def test_representation_omits_the_secret(self) -> None:
        self.assertEqual(
            repr(Key.parse(KEY_TEXT)), "Key(cluster_id=7, strategy_id=3, generation=1, is_read_only=False)"
        )

    def test_error_names_the_file_key_and_value(self) -> None:
        for old_text, new_text, expected_message in (
            (
                '"7001"',
                '"host:99999"',
                "groups[0].replicas[0].strategy_address must be host:port or a port, but is 'host:99999'",
            ),
            ("group = 2", 'group = "2"', "sessions[1].group must be of type int, but is '2'"),
            ('name = "BRAVO"', 'nmae = "BRAVO"', "venues[1].name is missing"),
            ("id = 3, accounts", "id = 5, accounts", "no [[strategies]] entry has id = 3"),
        ):
            with self.assertRaisesRegex(ConfigurationError, re.escape("cluster.toml: " + expected_message)):
                self.read_configuration(CONFIGURATION.replace(old_text, new_text))

    def test_key_of_another_strategy_is_refused(self) -> None:
        with self.assertRaisesRegex(ConfigurationError, "the key is for strategy 3, expected 4"):
            self.read_configuration(CONFIGURATION, strategy_id=4)
