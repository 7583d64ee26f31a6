"""Selects the connection that carries the logon: the direct one to the primary, or one that a standby relays."""

import math
from collections.abc import Iterable

from ._connection import STALL_TIMEOUT_S, ReplicaConnection

RELAY_RETENTION_S = 10.0
"""Relayed connections stay open this long after their last use, because handshakes are slow under packet loss."""

STARTUP_TIMEOUT_S = 0.5
"""The time that a new client gives its direct handshakes, which are slow when many clients start together."""

MIN_ANSWER_TIMEOUT_S = 0.3
MAX_ANSWER_TIMEOUT_S = 60.0
MAX_POLL_INTERVAL_S = 0.1
"""A longer interval is a pause of this process."""

SLOW_POLL_INTERVAL_S = 0.05
"""A relayed logon takes about ten polls, so a client with longer intervals opens its relays early, and keeps them."""

MIN_SLOW_POLL_DURATION_S = 0.25
"""Longer than one pause of the process counts."""


class PathSelector:
    def __init__(self, is_observer: bool) -> None:
        self.is_waiting_for_path = self.is_dial_urgent = False
        self._is_observer = is_observer
        self._has_seen_primary = False
        self._poll_time_s = -math.inf
        self._unreachable_s = self._unanswered_s = self._remaining_retention_s = 0.0
        self._answer_timeout_s = MIN_ANSWER_TIMEOUT_S
        self._slow_poll_duration_s = 0.0
        """The recent time in slow poll intervals, minus that in fast ones."""

    @property
    def are_relays_enabled(self) -> bool:
        return self._remaining_retention_s > 0

    def handle_new_epoch(self, connection: ReplicaConnection) -> None:
        """A takeover explains the preceding silence, so the relays are no longer needed for it."""
        self._remaining_retention_s = RELAY_RETENTION_S if connection.is_relayed else 0.0
        self._has_seen_primary = True
        self.handle_answer()

    def handle_answer(self) -> None:
        self._unanswered_s = 0.0
        self._answer_timeout_s = MIN_ANSWER_TIMEOUT_S

    def advance_timers(
        self,
        now_s: float,
        current: ReplicaConnection | None,
        is_answer_due: bool,
        connections: Iterable[ReplicaConnection],
    ) -> None:
        elapsed_s = min(now_s - self._poll_time_s, MAX_POLL_INTERVAL_S)
        self._poll_time_s = now_s
        is_answer_overdue = is_answer_due and self._unanswered_s > 0 and elapsed_s > SLOW_POLL_INTERVAL_S
        self._unreachable_s = 0.0 if current else self._unreachable_s + elapsed_s
        self._unanswered_s = self._unanswered_s + elapsed_s if current and is_answer_due else 0.0
        timeout_s = STALL_TIMEOUT_S if self._has_seen_primary else STARTUP_TIMEOUT_S
        is_silent = current is not None and current.is_silent
        overdue_s = max(self._unreachable_s, self._unanswered_s) - timeout_s
        self.is_waiting_for_path = is_silent or (
            overdue_s > 0 and all(overdue_s > connection.heartbeat_extension_s for connection in connections)
        )
        # A replica with many connections that is only slow refuses the relayed ones, and each attempt slows it further.
        is_only_slow = current is not None and not is_silent and current.heartbeat_extension_s > 0
        self.is_dial_urgent = self.is_waiting_for_path and not is_only_slow
        self._slow_poll_duration_s += elapsed_s if elapsed_s > SLOW_POLL_INTERVAL_S else -elapsed_s
        self._slow_poll_duration_s = max(0.0, min(self._slow_poll_duration_s, 2 * MIN_SLOW_POLL_DURATION_S))
        polls_slowly = not self._is_observer and (
            is_answer_overdue or self._slow_poll_duration_s > MIN_SLOW_POLL_DURATION_S
        )
        needs_relay = self.is_waiting_for_path or polls_slowly or (current is not None and current.is_relayed)
        self._remaining_retention_s = RELAY_RETENTION_S if needs_relay else self._remaining_retention_s - elapsed_s

    def select_connection(
        self, current: ReplicaConnection | None, alternative: ReplicaConnection | None
    ) -> ReplicaConnection | None:
        if current is None:
            return alternative
        # A second logon of an observer would count toward the strategy's limit of observers.
        if alternative is None or self._is_observer:
            return current
        if self._unanswered_s > self._answer_timeout_s + current.heartbeat_extension_s:
            # The timeout doubles, so that a request that is slow on any connection completes.
            self._answer_timeout_s = min(2 * self._answer_timeout_s, MAX_ANSWER_TIMEOUT_S)
        elif not current.is_silent and (alternative.is_relayed or not alternative.is_stable):
            return current
        self._unanswered_s = 0.0
        current.is_abandoned = True
        return alternative
