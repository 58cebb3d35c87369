import ctypes
import mmap

from meshfl.node.huge_pages import HUGE_PAGE_BYTES, collapse_range, list_anonymous_ranges


def test_only_whole_huge_pages_of_writable_anonymous_mappings_are_listed():
    maps = """\
00100000-00700000 rw-p 00000000 00:00 0 [heap]
00800000-00a00000 rw-p 00000000 00:00 0
00a00000-00bff000 rw-p 00000000 00:00 0
01000000-02000000 ---p 00000000 00:00 0
02000000-03000000 rw-p 00000000 fe:00 7 /usr/lib/a library.so
03000000-04000000 rw-p 00000000 00:00 0 [stack]
"""
    assert list(list_anonymous_ranges(maps)) == [0x200000, 0x400000, 0x800000]


def test_a_sparse_range_is_skipped_and_a_resident_one_keeps_its_content():
    memory = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    start = address + -address % HUGE_PAGE_BYTES
    assert not collapse_range(start)
    memory[:] = content = bytes(range(256)) * (len(memory) // 256)
    collapse_range(start)
    assert memory[:] == content
