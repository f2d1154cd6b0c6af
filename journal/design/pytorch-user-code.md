# Running a user's PyTorch code as it is

## Several files

Only the factory's file was sent, so `from layers import Net` failed.

| Which files | Why not, or why |
| --- | --- |
| All of the directory | It sends unrelated code to untrusted workers, and any edit there blocks a resume. |
| Those that the trial imports | It misses an import in a branch that only validation or a later step takes. |
| **The import statements, transitively, and each imported package whole** | Chosen. A whole package covers registries that call `import_module`. |

| How they are imported | Why not, or why |
| --- | --- |
| From a temporary directory on `sys.path` | Killed nodes leave the directory. A coordinator holds two jobs at once, one to train and one to export, and their `layers` would collide: a late import could put the old job's code into an audit. |
| **From memory, under a package named by their digest** | Chosen. The shipped modules get their own `__import__`, which maps shipped names into that package. |

## Data files

At first `__file__` named no file, so a `config.json` beside the code was missing on every node.

| Which files | Why not, or why |
| --- | --- |
| **Only an explicit list** | Chosen. Code that needs another file is refused, and the error names the file and the key. An audit hook sees Python's `open`. |
| All small files of each package | It sends `.env`, notes and samples of data to untrusted workers. |
| Those that a string literal names | It misses `f"{name}.json"` and globs, and sends what an unrelated script names. |
| The small text files that the factory opens, and a list for the rest | Removed before its release: [no pattern finds every secret](../bugs/security/x1-opened-files-leak-secrets.md). |

The first call of the factory runs in the real directory, and the second in a copy with only the
shipped files. The trial already compared their gradients, so a file that a native library opens, or
that an `if path.exists()` hides, is refused before the job and not on the workers.

A real `__file__` brought back `sys.path.insert(0, ...)`: the first call imported a module that no
node has, and the second found it in `sys.modules`. Such modules are now unloaded between the calls.

The copy was first shared by a user's processes, which [leaked a cache](../bugs/pytorch/clients2-9-job-reads-file-of-earlier-job.md).
A path relative to the working directory only gets a warning, because 0.2.0 allowed it for files that
every machine has.

## The hash seed

`enumerate(set(names))` numbers strings differently in each process. A local run passed, since its
nodes are forks of one process; a replay, a resume or a second machine disagreed.

| Option | Why not, or why |
| --- | --- |
| Detect it and refuse | The code is valid in plain PyTorch, and detection needs a second interpreter anyway. |
| Give shipped code an ordered `set` | It misses libraries, `hash` and `dict.keys() & other`. |
| Run the model in a child process | Nodes [now do](../bugs/pytorch/y1-nodes-keep-modules-of-earlier-jobs.md), for other reasons. It does not cover the trial. |
| **Restart each command with `PYTHONHASHSEED=0`** | Chosen. `exec` keeps the process id and the descriptors, and runs before the package's imports. |

A program that calls the Python API cannot be restarted, so `Client.submit` and `write_forecasts` run
the factory in a child. An export from Python stays in the process; parameters are matched by name,
so their order does not matter. A job that was stored under another explicit seed needs
`GRADCODE_HASH_SEED`.

Two costs. A known seed lets an enrolled peer craft strings that collide in a dictionary, as it
always could with integers; the message size bounds that work, which was not measured. And a node
under a user-mode emulator leaves it at `exec`: the test of an emulated CPU timed out until it set the
variable itself.

## Batches

A `DataLoader` is not iterated, because a shard must be a function of its version and index. Taking
only its dataset would silently train on the validation rows of a `SubsetRandomSampler` split, so the
standard samplers are translated and others are refused.

A dictionary has no marked target. The model gets the keys that its `forward` names, and the loss
gets the whole batch. A loss of `torch.nn` cannot take a dictionary, so it gets the one remaining key.

## Exports for from_pretrained

The export's `model.safetensors` already has the layout that transformers reads, so only the configuration is added.
A peft model writes its adapter itself.

Omitting a LoRA's frozen base by default would break the documented strict `load_state_dict`, and lose a base that the
factory initializes at random. It is therefore declared by `model.omit_frozen_parameters`. A parameter is omitted only
if it equals the factory's own value, which a warm start may have replaced, and its digest is stored.
