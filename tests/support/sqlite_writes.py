"""Observes or fails SQLite's writes in this process, through its test hook xSetSystemCall."""

import _sqlite3
import ctypes
import os
from contextlib import contextmanager
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_int, c_int64, c_size_t, c_ssize_t, c_void_p

WriteFunction = CFUNCTYPE(c_ssize_t, c_int, c_void_p, c_size_t, c_int64, use_errno=True)
CALL_NAMES = b"pwrite", b"pwrite64"


class Vfs(ctypes.Structure):
    """The start of sqlite3_vfs."""

    _fields_ = (
        ("integers", c_int * 3),
        ("pointers", c_void_p * 16),
        ("set_system_call", CFUNCTYPE(c_int, c_void_p, c_char_p, c_void_p)),
    )


@contextmanager
def intercept_writes(observe_write):
    """Call `observe_write(descriptor, end_offset)` before each write. An OSError fails it."""

    @WriteFunction
    def write_bytes(descriptor, address, byte_count, offset):
        try:
            observe_write(descriptor, offset + byte_count)
            return os.pwrite(descriptor, ctypes.string_at(address, byte_count), offset)
        except OSError as error:
            ctypes.set_errno(error.errno)
            return -1

    find_vfs = ctypes.CDLL(getattr(_sqlite3, "__file__", None)).sqlite3_vfs_find
    find_vfs.restype = POINTER(Vfs)
    vfs = find_vfs(None)
    for name in CALL_NAMES:
        vfs.contents.set_system_call(vfs, name, ctypes.cast(write_bytes, c_void_p))
    try:
        yield
    finally:
        for name in CALL_NAMES:
            vfs.contents.set_system_call(vfs, name, None)
