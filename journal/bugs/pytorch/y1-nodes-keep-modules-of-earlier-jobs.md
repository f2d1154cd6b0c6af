# Y1: nodes kept the modules and settings of an earlier job

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** after a package changed, the next job trained on the old content, or honest workers
  were excluded because the leader's audit processes had the new one. `torch.set_default_dtype` failed
  later jobs.
- **Cause:** a job's code ran in the node's own process.
- **Fix:** each worker and coordinator starts a new interpreter for each job (`tasks/task_process.py`).
  Weights and gradients pass through shared memory, and the node reads every blob. A process that dies
  is replaced once for each call, and must then match the first one's machine and first gradient. A fork
  would start faster, but would keep the packages that the node has imported.
- **Test:** `test_five_jobs_on_the_same_nodes_do_not_affect_each_other` and the rest of
  `tests/pytorch/test_task_process.py`.
- **Cost:** For `examples/torch_mlp` on a loaded machine: 3.9 s of CPU to start, 200 MB, and 17.8 ms for
  the fastest gradient, against 15.1. Two more vectors of weights, or three with a validation.
