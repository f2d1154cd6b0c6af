"""One pass over a table that validates its rows and spills them to disk as fixed-size records."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from unicodedata import normalize

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gradcode.data.frequency import IntegerArray
from gradcode.data.parsing import NumberParser, ValueAtIndexError, parse_times
from gradcode.data.table_files import TableBatch, convert_to_text, read_table
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray

RecordArray = NDArray[Any]
SPILL_BATCH_SIZE = 8 << 20  # Bytes.


class Vocabulary:
    """Assigns consecutive codes to distinct texts. Code 0 is the empty text."""

    def __init__(self) -> None:
        self._codes = {"": 0}

    def __len__(self) -> int:
        return len(self._codes)

    def encode_column(self, column: pa.Array) -> IntegerArray:
        encoded = column if pa.types.is_dictionary(column.type) else pc.dictionary_encode(column)
        indices = encoded.indices.cast(pa.int32()).fill_null(-1).to_numpy() + 1
        # A categorical column may list values that no row has.
        is_used = np.bincount(indices, minlength=len(encoded.dictionary) + 1)[1:] > 0
        texts = convert_to_text(encoded.dictionary.filter(is_used)).fill_null("").to_pylist()
        codes, mapping = self._codes, np.zeros(len(is_used) + 1, np.int64)
        mapping[1:][is_used] = [codes.setdefault(normalize("NFC", t), len(codes)) for t in texts]
        return mapping.take(indices)

    def list_texts(self) -> list[str]:
        return list(self._codes)


def _describe_row(batch: TableBatch, index: int) -> str:
    series_id, time = (
        convert_to_text(column[index : index + 1])[0] for column in batch.columns[:2]
    )
    row = batch.first_row + index
    return f"{batch.path}, data row {row} (series {series_id.as_py()!r}, time {time.as_py()!r})"


class TableScan:
    """The rows of a table, on disk. Memory grows with the distinct ids and times only.

    A record has the fields series (an index into ids), time (an index into times) and values.
    """

    def __init__(self, location: str, config: DataConfig, spill_path: Path) -> None:
        self._config = config
        self._spill_path = spill_path
        self._ids, self._times, self._static_texts = Vocabulary(), Vocabulary(), Vocabulary()
        self._static_codes = np.zeros((1, len(config.static_columns)), np.int64)
        self._number_parsers: dict[tuple[str, int], NumberParser] = {}
        self._channel_count = 1 + len(config.future_columns)
        self.record_type = np.dtype(
            [("series", "i4"), ("time", "i4"), ("values", "f4", (self._channel_count,))]
        )
        self.row_count = 0
        self.column_names: list[str] = []
        with spill_path.open("wb") as file:
            for batch in read_table(location, config):
                try:
                    records = self._convert_batch(batch)
                except pa.ArrowException as error:
                    raise InputError(f"{batch.path} has an unusable column: {error}") from error
                file.write(records.data)
                self.row_count += len(records)
                self.column_names = self.column_names or batch.names
        if not self.row_count:
            raise InputError(f"{location} has no data rows")
        self.ids = self._ids.list_texts()[1:]
        self.time_texts = self._times.list_texts()[1:]
        try:
            self.times = parse_times(self.time_texts, config.time_format)
        except ValueAtIndexError as error:
            raise InputError(f"{location}: {self.describe_time(error.index)} {error}") from error

    def _convert_batch(self, batch: TableBatch) -> RecordArray:
        series = self._ids.encode_column(batch.columns[0])
        times = self._times.encode_column(batch.columns[1])
        records = np.empty(len(series), self.record_type)
        records["series"], records["time"] = series - 1, times - 1
        for channel in range(self._channel_count):
            records["values"][:, channel] = self._parse_numbers(batch, 2 + channel)
        if not (series.all() and times.all()):
            is_blank = (series == 0) & (times == 0) & np.isnan(records["values"]).all(axis=1)
            for name, codes in zip(batch.names, (series, times), strict=False):
                if len(indices := np.flatnonzero((codes == 0) & ~is_blank)):
                    raise InputError(f"{_describe_row(batch, indices[0])}: {name!r} is empty")
            records = records[~is_blank]
        self._record_static_values(batch, series)
        return records

    def _parse_numbers(self, batch: TableBatch, column_index: int) -> FloatArray:
        parser = self._number_parsers.setdefault(
            (batch.path, column_index),
            NumberParser(self._config.decimal_mark, batch.is_point_presumed),
        )
        column = batch.columns[column_index]
        if pa.types.is_temporal(column.type) or not (
            pa.types.is_primitive(column.type) or pa.types.is_string(column.type)
        ):
            column = convert_to_text(column)
        try:
            return parser.parse_values(column)
        except ValueAtIndexError as error:
            raise InputError(
                f"{_describe_row(batch, error.index)}: {batch.names[column_index]!r} = "
                f"{column[error.index].as_py()!r} {error}"
            ) from error

    def _record_static_values(self, batch: TableBatch, series: IntegerArray) -> None:
        if (shortfall := len(self._ids) - len(self._static_codes)) > 0:
            self._static_codes = np.pad(self._static_codes, ((0, shortfall), (0, 0)))
        for offset, known_codes in enumerate(self._static_codes.T):
            column_index = 2 + self._channel_count + offset
            codes = self._static_texts.encode_column(batch.columns[column_index])
            is_new = (codes != 0) & (known_codes[series] == 0)
            known_codes[series[is_new]] = codes[is_new]
            if len(conflicts := np.flatnonzero((codes != 0) & (codes != known_codes[series]))):
                index, texts = conflicts[0], self._static_texts.list_texts()
                raise InputError(
                    f"{_describe_row(batch, index)}: {batch.names[column_index]!r} is in "
                    f"data.static_columns, but is both {texts[codes[index]]!r} and "
                    f"{texts[known_codes[series[index]]]!r}"
                )

    def list_static_values(self) -> list[list[str]]:
        """Return [series][static column]; "" is absent."""
        texts = self._static_texts.list_texts()
        values = np.array(texts, object)[self._static_codes[1:]]
        for column in values.T:
            if any("," in text for text in column):  # Later stages read numbers with float().
                parser = NumberParser(self._config.decimal_mark, is_point_presumed=True)
                with suppress(ValueAtIndexError):
                    numbers = parser.parse_values(pa.array(column, pa.string()))
                    column[:] = np.where(np.isnan(numbers), "", numbers.astype(str)).tolist()
        return list(values.tolist())

    def iterate_records(self) -> Iterator[RecordArray]:
        with self._spill_path.open("rb") as file:
            count = SPILL_BATCH_SIZE // self.record_type.itemsize
            while len(records := np.fromfile(file, self.record_type, count)):
                yield records

    def describe_time(self, time_index: int) -> str:
        """Return the text of times[time_index] and the first series that has it."""
        matches = (batch["series"][batch["time"] == time_index] for batch in self.iterate_records())
        series = next((f" of series {self.ids[match[0]]!r}" for match in matches if len(match)), "")
        return f"time {self.time_texts[time_index]!r}{series}"
