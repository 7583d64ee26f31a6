"""The end of a trading day, which each group announces after its own last event."""

from collections.abc import Collection

from ._session import GroupSession

TIMEOUT_S = 5.0
"""The wait for a group that is unreachable or has not opened the next day. A replay in progress restarts it."""

MAX_POLL_INTERVAL_S = 1.0
"""A longer interval is a pause of this process."""


class DayEnd:
    def __init__(self, sessions: Collection[GroupSession]) -> None:
        self._sessions = sessions
        self._start_sequences: dict[GroupSession, int] = {}
        """Each remaining session's last sequence at the start of the wait."""
        self._has_renewed_logons = False
        self._poll_time_s = self._wait_duration_s = 0.0

    def raise_if_complete(self, now_s: float) -> None:
        """Raise one group's WRONG_TRADING_DAY once the others have delivered their events of that day."""
        for session in self._sessions:
            if session.day_end is not None and not self._defers_termination(session.stream.trading_day, now_s):
                raise session.day_end

    def _defers_termination(self, trading_day: int, now_s: float) -> bool:
        remaining_sessions = [session for session in self._sessions if session.is_delivering_day(trading_day)]
        self._wait_duration_s += min(now_s - self._poll_time_s, MAX_POLL_INTERVAL_S)
        self._poll_time_s = now_s
        for session in remaining_sessions:
            if session not in self._start_sequences or session.is_catching_up:
                self._start_sequences[session] = session.stream.last_sequence
                self._wait_duration_s = 0.0
        if self._wait_duration_s >= TIMEOUT_S and not self._has_renewed_logons:
            self._renew_active_logons(remaining_sessions)
        return bool(remaining_sessions) and self._wait_duration_s < TIMEOUT_S

    def _renew_active_logons(self, sessions: Collection[GroupSession]) -> None:
        """A group that sent events during the wait may have a backlog, which a new logon turns into a replay."""
        self._has_renewed_logons = True
        for session in sessions:
            if session.stream.last_sequence > self._start_sequences[session]:
                session.renew_logon()
                self._wait_duration_s = 0.0
