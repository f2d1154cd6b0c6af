"""Writes tables as one CSV or Parquet file, at a path or a URL, whole or not at all."""

import csv
import gzip
import io
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path, PurePosixPath
from typing import IO, Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from gradcode.common.atomic_files import open_atomically
from gradcode.errors import InputError
from gradcode.stores.blobs import is_remote_location, open_location, upload_file
from gradcode.tasks.prediction.columns import escape_formulas

PARQUET_SUFFIXES = (".parquet", ".pq")
# A file of such a name would be mistaken for another format. Any other name gets CSV.
UNSUPPORTED_SUFFIXES = ".arrow .bz2 .feather .json .jsonl .orc .tsv .xls .xlsx .xz .zip .zst"
ROW_GROUP_SIZE = 1 << 18


class OutputFile:
    def __init__(self, location: str | Path) -> None:
        self.location = str(location)
        name = self.location.partition("?")[0] if is_remote_location(self.location) else location
        self._suffix = PurePosixPath(name).suffix.lower()
        self.is_text = self._suffix not in PARQUET_SUFFIXES
        if self._suffix in UNSUPPORTED_SUFFIXES.split():
            raise InputError(f"--output {location} must end in .csv, .csv.gz or .parquet")
        self._path = open_location(self.location)[1]

    def _compress(self, data: bytes) -> bytes:
        return gzip.compress(data, 1, mtime=0) if self._suffix == ".gz" else data

    def encode_table(self, table: pa.Table) -> Any:
        """Return an item for write_tables. This is the work that other processes can do."""
        if not self.is_text:
            return table
        stream = io.BytesIO()
        pyarrow.csv.write_csv(table, stream, pyarrow.csv.WriteOptions(include_header=False))
        return self._compress(stream.getvalue())

    @contextmanager
    def _open_file(self) -> Iterator[IO[bytes]]:
        if not is_remote_location(self.location):
            with open_atomically(Path(self._path)) as file:
                yield file
            return
        with tempfile.NamedTemporaryFile(prefix="gradcode-output-") as temporary_file:
            yield temporary_file.file
            temporary_file.flush()
            upload_file(Path(temporary_file.name), self.location)

    def write_tables(self, schema: pa.Schema, encoded_tables: Iterable[Any]) -> None:
        with self._open_file() as file:
            if not self.is_text:
                return _write_parquet(file, schema, encoded_tables)
            header, names = io.StringIO(), escape_formulas(pa.array(schema.names))[0]
            csv.writer(header, lineterminator="\n").writerow(names.to_pylist())
            file.write(self._compress(header.getvalue().encode()))
            file.writelines(encoded_tables)


def _write_parquet(file: IO[bytes], schema: pa.Schema, tables: Iterable[pa.Table]) -> None:
    # Dictionaries and compression gain little on floats, and take most of the writer's time.
    keys = [field.name for field in schema if not pa.types.is_floating(field.type)]
    compression = {name: "snappy" if name in keys else "none" for name in schema.names}
    options = {"use_dictionary": keys, "write_statistics": keys, "compression": compression}
    with pyarrow.parquet.ParquetWriter(file, schema, **options) as writer:
        pending, row_count = [], 0
        for table in tables:
            pending.append(table)
            if (row_count := row_count + len(table)) >= ROW_GROUP_SIZE:
                writer.write_table(pa.concat_tables(pending))
                pending, row_count = [], 0
        if row_count:
            writer.write_table(pa.concat_tables(pending))
