"""Public data sets and the baselines that public_dataset.py scores on them."""
