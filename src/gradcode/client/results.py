"""The model, summary and report of a job that has ended."""

from typing import Any

from msgspec.structs import replace

from gradcode.client.client import Client
from gradcode.client.export import export_model
from gradcode.client.summary import compute_summary
from gradcode.monitoring.report import write_report
from gradcode.schema.ledger import Ledger
from gradcode.schema.quality import judge_quality
from gradcode.schema.status import ClusterStatus
from gradcode.storage.run_directory import RunDirectory, write_json
from gradcode.tasks.forecast_plot import get_validation_examples
from gradcode.tasks.registry import create_task
from gradcode.tasks.validation import compute_validation_metrics

EXAMPLE_COUNT = 6


def collect_results(
    client: Client,
    ledger: Ledger,
    status: ClusterStatus,
    output: RunDirectory | None,
    first_version: int,
) -> dict[str, Any]:
    """Validate ledger.head and return the summary, which measures from first_version on.

    With output, this also writes the model, the summary and the report there.
    """
    job, version = ledger.get_job(), ledger.saved_version
    spec = job.spec
    records = client.list_versions(1, version, spec.job_id)
    validation, examples = {}, []
    if version:
        read_blob = client.open_input_reader(spec)
        task, weights = create_task(spec, read_blob), client.restore_weights(spec, version)
        validation = compute_validation_metrics(spec, task, weights)
        if output is not None:
            export_model(client, task, weights, ledger, records[-1], validation, output.model)
            examples = get_validation_examples(spec, read_blob, weights, EXAMPLE_COUNT)
    # An invocation that saved nothing reports the versions of the last leader.
    measured_records = records[first_version - 1 :] or [
        record for record in records if record.term == records[-1].term
    ]
    summary = compute_summary(ledger, measured_records, job.expected_worker_count, validation)
    if output is not None:
        write_json(output.summary_file, summary)
        status = replace(status, job=job, saved_version=version, exclusions=list(ledger.exclusions))
        verdict = judge_quality(spec.config.training, version, validation)
        status = replace(status, quality_gate=verdict)
        write_report(output.report_file, status, records, summary, examples)
    return summary
