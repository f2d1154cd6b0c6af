"""Lists, reads and parses CSV and Parquet files."""
