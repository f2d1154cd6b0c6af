import math
import re

import msgspec
import numpy as np
import pytest
from monitoring.monitoring_fixtures import MARKUP, create_example, create_records, create_status

from gradcode.common.formatting import format_bytes, format_duration
from gradcode.monitoring import charts
from gradcode.monitoring.history import History
from gradcode.monitoring.report import render_page, write_report
from gradcode.schema.status import ClusterStatus


def replace_metrics(record, **changes):
    return msgspec.structs.replace(
        record, metrics=msgspec.structs.replace(record.metrics, **changes)
    )


def test_report_is_self_contained_and_escapes_text(tmp_path):
    path, status = tmp_path / "report.html", create_status(16, 3, text=MARKUP, job_id=MARKUP)
    records = [
        replace_metrics(record, phase_seconds={MARKUP: 1}, event_counts={MARKUP: 1})
        for record in create_records(3)
    ]
    summary = {MARKUP: MARKUP, "excluded_workers": [MARKUP], "validation_wape": None}
    write_report(path, status, records, summary, [create_example(MARKUP)])
    page = path.read_text()
    assert "&lt;script&gt;" in page
    assert "<script" not in page and "<img" not in page and "://" not in page


def test_large_run_has_every_node_and_a_small_page():
    page = render_page(create_status(1000, 5000), History(create_records(5000)))
    assert len(re.findall(r'title="example-\d+:', page)) == 1000
    assert len(page) < 250_000


@pytest.mark.parametrize("version_count", [0, 1, 2, 221])
@pytest.mark.parametrize("loss", [0.0, 1e30, math.nan, math.inf])
def test_degenerate_history_gives_finite_coordinates(version_count, loss):
    records = [replace_metrics(record, loss=loss) for record in create_records(version_count)]
    page = render_page(create_status(16, version_count), History(records))
    paths = re.findall(r' d="([^"]*)"', page)
    assert bool(paths) == bool(version_count)
    assert all(re.fullmatch(r"[Mh\d., ]*", path) for path in paths)


def test_cluster_without_a_job_is_rendered():
    status = ClusterStatus("coordinator-0", 1, None, 0, "No job has been submitted.")
    assert "No job has been submitted." in render_page(status, History(), served_by="host")


def test_downsampling_keeps_a_single_slow_step():
    intervals = History(create_records(5000)).get_column("interval")
    assert charts.downsample_column(intervals, np.fmax.reduceat).max() == 30


def test_phase_that_appears_later_is_zero_before():
    first, second, third = create_records(3)
    history = History([first, replace_metrics(second, phase_seconds={"repair": 2}), third])
    assert history.get_column("phase:repair").tolist() == [0, 2, 0]
    assert history.get_column("phase:upload").tolist() == [0.12, 0, 0.12]


def test_missing_actual_value_is_a_gap():
    label, _, data = charts.create_forecast_chart(create_example()).paths[0]
    assert (label, data.count("M")) == ("actual", 2)


def test_quantities_use_readable_units():
    assert [format_bytes(count) for count in (0, 1500, 2.5e11)] == ["0 B", "1.5 kB", "250 GB"]
    durations = [format_duration(seconds) for seconds in (0.012, 0.9999, 600, 7199, None)]
    assert durations == ["12 ms", "1 s", "10 min", "2 h 0 min", "n/a"]
