"""glibc allocator settings like those of gradcode's own nodes."""

import ctypes

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3


def configure_allocator() -> None:
    """Keep freed arrays in the heap, so that the next step reuses them without page faults."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_THRESHOLD, 32 << 20)
    libc.mallopt(M_TRIM_THRESHOLD, 1 << 30)
