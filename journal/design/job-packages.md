# Packages for each job

Two teams on one cluster need different releases of a library, and an operator had to install each on every node.

| Option | Outcome |
| --- | --- |
| A virtual environment for each job | It would need its own PyTorch and gradcode, whose builds must equal the node's. Rejected by reasoning. |
| Ship the wheels as blobs | No index on the nodes, but hundreds of MB in the log, for one platform. Not built. |
| **A directory of locked wheels, first in `sys.path`** | Chosen. A job's code already has a process of its own. |

The lock is one of the shipped files. So the manifest covers it, the export has it, and every caller of the factory
gets it from one line in `Factory.load_function`.

The packages that the process has imported before the job's code cannot be replaced. They are excluded from the
resolution, not constrained: an index does not have a local build such as `torch 2.13.0+cpu`, and its own build would add
the CUDA wheels to the lock. The installed packages' requirements on them are checked afterwards, so uv does not
look for an older release that would fit.

## Trusting neither uv's configuration nor the disk

| Option | Outcome |
| --- | --- |
| `--no-config` | The configuration also names the index. Rejected. |
| Negate each setting on the command line | Every release of uv adds settings. Rejected. |
| **Keep only pinned, hashed lines, install them, and walk the installed metadata** | Chosen. What the walk misses is added to the inputs once, and then refused. |
| Fix the packages of `gradcode[s3]` too | A node without that extra would lack `urllib3` or `six`. They are constraints instead. |
| Sync an installation to disk | It does not help against a cleanup of `/tmp`. Digests at each activation cover both. |
| Replace a damaged installation under its name | A running process would import from the machine between the two renames. The new one gets the next number. |
| Keep uv's cache | It holds unpacked files that uv does not verify, so a damaged one would be installed again, and it grows without a bound. |
