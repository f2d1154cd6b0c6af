"""Reading, restoring and replaying the saved versions of a job."""
