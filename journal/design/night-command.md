# The night as a command

## Problem

`deploy/nightly.py` had to be copied and upgraded by hand, read a job's id from the output of `submit`, and needed a
running cluster. Its 24 bugs were mostly of three kinds: which job is the night's own, an export that is replaced while
`current` points to it, and checks before publishing that were spread over three methods.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Where stages run | In the night's process, or one command each | Commands, of which only the exit status is read. A stage that runs out of memory is then retried, and a job's code gets its fixed hash seed. It costs about a second per stage. |
| The job's identity | A random name in `start.json`, or a digest of the night, the dataset and the immutable settings | The digest. A lost record then does not train twice, and corrected rows need no manual step. The inputs are still compared, since anybody can choose a name. |
| Rows that arrive while the night is interrupted | The pure digest would discard hours of training | The record keeps the job until a run has seen it finish. |
| Limits in the digest | A changed margin would train again | Left out. They are compared with the stored job's, and only a difference causes a resume. |
| A rerun's export | Replace it and copy the published one aside, or use a new name | A new name, unless its provenance is equal to an earlier one's. |

`plan_training` and `decide_publication` are pure functions in `night/decisions.py`.
