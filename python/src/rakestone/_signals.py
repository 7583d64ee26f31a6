"""Defers signal handlers, which otherwise run, and may raise, between any two updates of the client's state."""

import _signal  # type: ignore[import-not-found]  # The wrappers in `signal` add an enum conversion to each call.
import signal
import threading
from collections.abc import Callable
from contextlib import ExitStack
from types import FrameType
from typing import TypeVar, TypeVarTuple

_SIGNAL_NAMES = ("SIGINT", "SIGTERM", "SIGHUP", "SIGQUIT", "SIGALRM", "SIGUSR1", "SIGUSR2")
_SIGNAL_NUMBERS = [int(getattr(signal, name)) for name in _SIGNAL_NAMES if hasattr(signal, name)]

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")


def call_uninterrupted(function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
    """Call `function`, which must not block, and then the handlers of the signals that arrived meanwhile."""
    if threading.get_ident() != threading.main_thread().ident:
        return function(*arguments)
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {}
    deferred_frames: dict[int, FrameType | None] = {}
    is_deferring = True

    # An unquoted union would be evaluated in every call.
    def defer_signal(signal_number: int, frame: "FrameType | None") -> None:
        if is_deferring:
            deferred_frames[signal_number] = frame
        else:  # Another signal's handler raised before this one was restored.
            handlers[signal_number](signal_number, frame)

    try:
        for number in _SIGNAL_NUMBERS:
            if callable(handler := _signal.getsignal(number)):
                handlers[number] = handler
                _signal.signal(number, defer_signal)
        return function(*arguments)
    finally:
        try:
            for number, handler in handlers.items():
                _signal.signal(number, handler)
        finally:
            is_deferring = False
        if deferred_frames:
            with ExitStack() as stack:  # It runs every handler, even if one raises.
                for number, frame in deferred_frames.items():
                    stack.callback(handlers[number], number, frame)
