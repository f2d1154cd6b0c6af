# The package version

Two releases were both 0.1.0, so `pip install` of the second wheel kept the first. A number that is
raised by hand fixes that once, and fails again for any two commits between releases, which cannot run
together either: the join test compares a digest of the source.

| Option | Why not, or why |
| --- | --- |
| `setuptools-scm` | It needs the git history, which a Docker build and an archive lack. It also changes with commits that touch only the docs. |
| **`0.3.0+srcDIGEST`** | The same string is the wheel's version, the output of `--version` and the join test's value. pip replaces a package by any wheel file of another version. |

The price: PyPI refuses a local version, and an index cannot order two builds of one release. The
docs install from a wheel file. A long test installs 0.2.0 with pip, starts a job, upgrades as the docs
say, and compares the continued job's digest with that of an uninterrupted run of 0.2.0.
