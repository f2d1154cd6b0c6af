# X6b: a node gained 2 MiB about every 10,000 versions

**Found by.** `benchmarks/soak.py` ([control-log.md](../../design/control-log.md#the-soak)).

**How it showed.** The memory of coordinators and workers rose in steps of 1.9 MiB.

**Cause.** `allocate_array` read `ndarray.__array_interface__`, which interns a key that nothing else
holds. Each call used up a slot of CPython's table of interned strings. A full table is allocated anew,
and the old one stays as a hole in a heap that nodes never trim. A profile hook that read the table's free
slots in a real cluster showed it: in 149 versions a worker used about 510 and a coordinator 850 to 1,050,
nearly all in that line.

**Fix.** It reads `ndarray.ctypes.data`. In 269 versions, workers and relays then used no slot. A
coordinator used 34, for the paths of its snapshots, so its table lasts about 45 times as long. The soak of
20,000 versions was not repeated.

**Test.** `tests/numerics/test_array_allocation.py`. Without the fix it measures a block of 1.9 MB.

**Cost.** None that was measured.
