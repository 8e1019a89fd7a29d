"""Checks Tallymesh evidence with nothing but the operator's public key.

A second implementation of docs/reference/evidence.md. It has the message schema in common with the router, and no code.
"""
import os

# The files come from strangers. The pure Python parser is memory-safe, and reports errors only by raising them.
os.environ["PROTOCOL_BUFFERS_PYTHON_IMPLEMENTATION"] = "python"
