"""Records a cluster from the outside and checks the record. docs/guarantees.md describes it."""
