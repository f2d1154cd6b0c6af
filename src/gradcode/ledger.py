"""The committed state of a cluster, as clients read it."""

from msgspec import Struct

from gradcode.records import Exclusion, JobRecord, VersionRecord


class Ledger(Struct, frozen=True):
    job: JobRecord | None = None
    head: VersionRecord | None = None  # The latest saved version of job.
    exclusions: tuple[Exclusion, ...] = ()
    revoked: tuple[str, ...] = ()

    @property
    def saved_version(self) -> int:
        return self.head.version if self.head else 0
