"""Runs functions in forked processes, which share the record without a copy."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from typing import TypeVar, cast

Result = TypeVar("Result")
MAX_PROCESS_COUNT = 8

_functions: Sequence[Callable[[], object]] = ()


def _call_function(index: int) -> object:
    return _functions[index]()


def call_in_processes(functions: Sequence[Callable[[], Result]]) -> list[Result]:
    global _functions
    _functions = functions
    with multiprocessing.get_context("fork").Pool(min(MAX_PROCESS_COUNT, os.cpu_count() or 1)) as pool:
        return cast(list[Result], pool.map(_call_function, range(len(functions)), chunksize=1))
