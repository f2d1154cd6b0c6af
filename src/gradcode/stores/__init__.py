"""Content-addressed blobs in directories and object stores, and their caches."""
