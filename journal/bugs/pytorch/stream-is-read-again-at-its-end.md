# A shard read a whole stream again at the end of its first epoch

- **Found by:** an independent test of the clients, as a stall of up to 20 s.
- **How it showed:** the stream ended among the samples of other shards. The shard then iterated over all of it, to learn its length.
- **Cause:** the reader did not count the samples that it passed over.
- **Fix:** it counts them. A worker that takes over a shard after the end still needs `skip` and one iteration, and each epoch
  refills the buffer of a `shuffle`, as in a `DataLoader`.
- **Test:** `test_shard_that_skips_the_end_of_a_stream_does_not_read_it_again` in `tests/pytorch/test_large_datasets.py`.
- **Cost:** none.
