"""An array pool's reservations are resident before they are used."""

import resource

import numpy as np

from gradcode._native.pool import ArrayPool


def count_page_faults(pool, array_count):
    arrays = [pool.allocate_array() for _ in range(array_count)]
    initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    for array in arrays:
        array.fill(1)
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - initial_count


def test_reserved_arrays_cause_no_page_faults():
    pool = ArrayPool(64 << 20, np.uint8)
    used_array = pool.allocate_array()
    used_array.fill(7)
    pool.reserve_arrays(3)
    assert count_page_faults(pool, 2) < 16 < count_page_faults(pool, 3)
    assert (used_array == 7).all()


def test_a_reservation_outlasts_a_time_in_which_no_array_is_used():
    pool = ArrayPool(64 << 20, np.uint8)
    pool.reserve_arrays(4)
    assert count_page_faults(pool, 4) + count_page_faults(pool, 4) < 16
