"""The options and the result of one prepare."""

from msgspec import Struct

from gradcode.calendars.frequency import Frequency
from gradcode.common.limits import get_available_memory
from gradcode.common.parallel import get_core_count
from gradcode.dataset.manifest import Pointer
from gradcode.dataset.reader import Dataset
from gradcode.ingest.added_files import IdenticalFiles

MEMORY_PER_CORE = 256 << 20
MEMORY_FRACTION = 0.25  # Of the available memory.


class PrepareOptions(Struct, frozen=True):
    appends: bool = False
    replaces_values: bool = False  # Under data.duplicates = "sum", in place of adding them.
    identical_files: IdenticalFiles | None = None
    memory_limit: int | None = None  # Bytes for the rows that are sorted at once.
    frequency: Frequency | None = None  # The interval and the slots that the table must have.
    expects_appends: bool = True  # False: the longest blocks, whatever the number of groups.
    stores_plans: bool = False  # With sums and expects_appends, as release 0.4.1 or earlier did.
    prunes_blobs: bool = False  # Of earlier states, after the commit.
    prunes_retained: bool = False  # Also the blobs of Pointer.retained_blob_list.
    has_single_writer: bool = False  # The store need not enforce conditional writes.
    is_parallel_stage: bool = False  # --scan or --write, beside the other parts of that stage.
    explicit_keys: frozenset[str] = frozenset()  # As in JobSettings.
    earlier_decimal_mark: str | None = None  # For numbers that the table itself leaves ambiguous.
    earlier_time_format: str | None = None  # For a table whose times all fit it.
    night_table_keys: tuple[str, ...] = ()  # The table_keys of NightTable, for such a table.
    night_table_index: int = 0
    skips_restoration: bool = False  # Append only its changed files, and keep its replaced_spans.
    restoration_step_count: int = 0  # If positive, only this many last steps remain.
    # No run has appended all its tables yet, so the dataset may have that table unrecorded.
    may_be_unrecorded: bool = False
    later_tables: tuple[str, ...] = ()  # Those that the night appends after this one.
    # For a job of release 0.4.0 or earlier: without the later rules for times and last periods.
    reads_as_release_4: bool = False

    @property
    def omits_plans(self) -> bool:
        return self.expects_appends and not self.stores_plans

    def choose_memory_limit(self) -> int:
        available_size = int(MEMORY_FRACTION * get_available_memory())
        return self.memory_limit or min(MEMORY_PER_CORE * get_core_count(), available_size)


class PreparedTable(Struct, frozen=True):
    dataset: Dataset
    file_count: int
    row_count: int
    column_names: list[str]  # The id, time and target columns as the table spells them.
    pointer: Pointer
    pruned_blob_count: int = 0

    def list_blobs(self) -> list[str]:
        file_lists = *self.pointer.file_lists, *self.pointer.night_file_lists
        times = *self.pointer.time_summary, *self.pointer.day_bounds
        return [*self.dataset.list_blobs(), *times, *file_lists]
