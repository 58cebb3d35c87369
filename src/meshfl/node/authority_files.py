"""The files that hold an AuthorityHistory, in a node's or the operator's directory."""

import ssl
from collections.abc import Iterable
from pathlib import Path

from msgspec import json

from meshfl.node.authorities import AuthorityHistory
from meshfl.node.config import AUTHORITIES_FILE, CA_CERTIFICATE_FILE, decode_file
from meshfl.storage.files import write_files


def read_history(directory: Path, certificate_directory: Path | None = None) -> AuthorityHistory:
    """Before the first rotation there is only CA_CERTIFICATE_FILE, by default in `directory`."""
    if (path := directory / AUTHORITIES_FILE).exists():
        return decode_file(path, json.Decoder(AuthorityHistory).decode)
    path = (certificate_directory or directory) / CA_CERTIFICATE_FILE
    return decode_file(path, _decode_only_authority)


def write_history(
    history: AuthorityHistory, directory: Path, certificate_directory: Path | None = None
) -> None:
    write_histories(history, [directory], [certificate_directory or directory])


def write_histories(
    history: AuthorityHistory, directories: Iterable[Path], certificate_directories: Iterable[Path]
) -> None:
    """CA_CERTIFICATE_FILE is then only for clients of the API, so it is written last."""
    content, trusted = json.encode(history) + b"\n", history.encode_trusted()
    write_files((directory / AUTHORITIES_FILE, content) for directory in directories)
    write_files((directory / CA_CERTIFICATE_FILE, trusted) for directory in certificate_directories)


def _decode_only_authority(content: bytes) -> AuthorityHistory:
    text = content.decode()
    start = text.find(ssl.PEM_HEADER)
    stop = text.find(ssl.PEM_FOOTER) + len(ssl.PEM_FOOTER)
    return AuthorityHistory(ssl.PEM_cert_to_DER_cert(text[start:stop]))
