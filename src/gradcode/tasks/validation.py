"""The validation metrics of a model, beside those of the model that it is to replace."""

from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray, Task


def compute_validation_metrics(spec: JobSpec, task: Task, weights: FloatArray) -> dict[str, float]:
    """Return the metrics of task.evaluate, and previous_model_wape for a warm start."""
    metrics = task.evaluate(weights)
    if spec.config.model.warm_start is not None and "validation_wape" in metrics:
        metrics["previous_model_wape"] = task.evaluate(task.create_weights())["validation_wape"]
    return metrics
