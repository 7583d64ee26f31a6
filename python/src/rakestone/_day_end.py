"""The end of a trading day, which each group announces after its own last event."""

from collections.abc import Collection

from ._session import GroupSession

TIMEOUT_S = 5.0
"""The wait for a group that is unreachable or has not opened the next day. A replay in progress extends it."""


class DayEnd:
    def __init__(self, sessions: Collection[GroupSession]) -> None:
        self._sessions = sessions
        self._deadline_s: float | None = None

    def raise_if_complete(self, now_s: float) -> None:
        """Raise one group's WRONG_TRADING_DAY once the others have delivered their events of that day."""
        for session in self._sessions:
            if session.day_end is not None and not self._defers_termination(session.stream.trading_day, now_s):
                raise session.day_end

    def _defers_termination(self, trading_day: int, now_s: float) -> bool:
        remaining_sessions = [session for session in self._sessions if session.is_delivering_day(trading_day)]
        if self._deadline_s is None or any(session.is_catching_up for session in remaining_sessions):
            self._deadline_s = now_s + TIMEOUT_S
        return bool(remaining_sessions) and now_s < self._deadline_s
