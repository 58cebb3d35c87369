"""Creates the bearer tokens that meshfl.node.http.access checks."""

import secrets
from pathlib import Path

from meshfl.client.node import read_token
from meshfl.node.config import hash_token
from meshfl.storage.files import PRIVATE_FILE_MODE, write_file

TOKEN_BYTES = 32


def generate_token() -> bytes:
    return secrets.token_hex(TOKEN_BYTES).encode()


def ensure_token(path: Path) -> str:
    """Create the token file `path` unless it exists. Return the token's SHA-256."""
    if not path.exists():
        write_file(path, generate_token(), PRIVATE_FILE_MODE)
    return hash_token(read_token(path))
