"""Marks the one check of a test that an open bug breaks: see known_bug.h."""

import contextlib

import pytest


@contextlib.contextmanager
def known_bug(slug):
    """Ends the test, so it holds the last assertion, and nothing else that could fail."""
    try:
        yield
    except AssertionError as error:
        pytest.xfail(f"{slug}: {str(error).partition(chr(10))[0]}")
    pytest.fail(f"{slug} no longer breaks this check: take the mark off, and the bug out of the known issues")
