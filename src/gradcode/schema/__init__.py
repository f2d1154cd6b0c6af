"""The job, the stored records and the status, as plain typed data."""
