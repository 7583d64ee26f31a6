"""The choice among a host name's addresses."""

import socket
import unittest
from unittest import mock

from rakestone._resolver import Resolver


class ResolverTest(unittest.TestCase):
    def select_addresses(self, *answers: list[str]) -> list[str]:
        """Return the addresses of consecutive attempts, each of which gets one of `answers` from the name server."""
        results = [[(socket.AF_INET, (address, 0)) for address in answer] or OSError() for answer in ([], *answers)]
        with (
            mock.patch("socket.getaddrinfo", side_effect=results),
            mock.patch("rakestone._resolver.Thread", lambda target, **_: mock.Mock(start=target, is_alive=bool)),
        ):
            resolver = Resolver("gateway.test")
            return [resolver.select_address()[1] for _ in answers]

    def test_every_address_is_tried_although_the_answers_rotate(self) -> None:
        addresses = ["127.0.0.1", "127.0.0.2"]
        self.assertEqual(self.select_addresses(addresses, addresses[::-1]), addresses)

    def test_last_address_is_used_until_a_lookup_finds_another(self) -> None:
        self.assertEqual(self.select_addresses(["127.0.0.1"], [], ["127.0.0.2"]), ["127.0.0.1"] * 2 + ["127.0.0.2"])
