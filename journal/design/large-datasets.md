# A dataset of 3 TB

## A store to measure with

Every blob is named by its digest, so a store cannot invent blobs as they are requested. `benchmarks/virtual_store.py`
repeats a prepared template of 100,000 skewed series 9,699 times. Each blob ends with the index of its repetition, as
an array element that readers ignore. BLAKE3's state after the shared prefix is copied, so the 23 million digests
take about a minute on four cores, and their index 0.9 GB. No two blobs are equal, so caches gain nothing from the
repetition. The ids do repeat, which matters only to `predict`.

## What followed the dataset's size

The 3 TB are 970 million series. Training reads were already bounded ([batch-reads.md](batch-reads.md)). Three things
were not, and all ran in `submit`:

| Reader | At 3 TB, by calculation |
| --- | --- |
| The trial export listed every id, and stored the lists on the coordinators. | A request for each group, and over 60 GB of strings |
| A warm start listed them twice. | The same |
| Per-series covariate effects read every panel if a sample needed any. | 15 million panels |

A new forecaster of over 2^23 series now holds nothing per series: no embedding, no effects of its own, and no ids in
its export. At 200M parameters, the embedding was already absent from 50 million series, and had at most four
values from 2^23. The effect on the forecast error between those counts is not measured. A model that has per-series
values keeps its ids at any size.

A covariate table that is keyed by series still lists the ids, and a PyTorch export still stores them.

## Measured

`benchmarks/large_dataset.py`, with 20 ms added to each request, no disk cache, and eight workers of three shards for
120 versions. One run on a loaded machine:

| | |
| --- | --- |
| `submit`'s own work | 0.6 s and 131 MB |
| A worker's first batch of a shard | 5.4 requests, 1.35 MB; median 90 ms, p99 199 ms |
| Each later one | 0.32 requests, 0.09 MB; median 2.0 ms, p99 98 ms; 3.1 ms of CPU time |
| Peak memory with the readers' caches | 212 MB |

A local cluster of 12 workers trained 12 steps of 4M parameters on it, at a batch of 8,192, and exported. All its
processes and the store shared four cores of a machine with a load near 200. The first version came 35 s after the
start of `train`, and loads took 10% of the time of the second and third steps' shards. Each worker there has 22
shards, of which 16 are loaded ahead, and a draw lasts three versions. For the real job's three shards a worker,
the table gives 9 ms of CPU time a step, or 0.2% of four cores at 1.5 s. It has not run on this store.

A job revisits almost no block of such a dataset, so a disk cache of a hundredth of it changes nothing.
