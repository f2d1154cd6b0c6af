import math
import pickle
import random
import re

import msgspec
import numpy as np
import pytest
from monitoring.monitoring_fixtures import MARKUP, create_example, create_records, create_status

from gradcode.common.formatting import format_bytes, format_duration
from gradcode.monitoring import charts
from gradcode.monitoring.history import History, list_resume_times
from gradcode.monitoring.report import render_page, write_report
from gradcode.schema.status import ClusterStatus, Event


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
    assert len(re.findall(r">example-\d+(?:: \w+)?</span>", page)) == 1000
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
    assert History(create_records(5000)).get_column("interval", "max").max() == 30


def test_phase_that_appears_later_is_zero_before():
    first, second, third = create_records(3)
    history = History([first, replace_metrics(second, phase_seconds={"repair": 2}), third])
    assert history.get_phase_column("repair").tolist() == [0, 2, 0]
    assert history.get_phase_column("upload").tolist() == [0.12, 0, 0.12]


def test_missing_actual_value_is_a_gap():
    label, _, data = charts.create_forecast_chart(create_example()).paths[0]
    assert (label, data.count("M")) == ("actual", 2)


def test_quantities_use_readable_units():
    assert [format_bytes(count) for count in (0, 1500, 2.5e11)] == ["0 B", "1.5 kB", "250 GB"]
    durations = [format_duration(seconds) for seconds in (0.012, 0.9999, 600, 7199, None)]
    assert durations == ["12 ms", "1 s", "10 min", "2 h 0 min", "n/a"]


def test_history_does_not_grow_with_the_versions_and_keeps_its_statistics():
    generator, history, saved_at, sizes, intervals = random.Random(0), History(), 0.0, {}, []
    (record,) = create_records(1)
    for version in range(1, 28_001):
        intervals.append(generator.uniform(2, 3))
        saved_at += intervals[-1]
        changed = replace_metrics(record, saved_at=saved_at, loss=version)
        history.append_record(msgspec.structs.replace(changed, version=version))
        if version in (3500, 28_000):
            sizes[version] = len(pickle.dumps(history))
    assert sizes[28_000] < 1.05 * sizes[3500]
    expected = np.quantile(intervals[1:], [0.5, 0.99, 1])
    assert list(history.compute_interval_quantiles().values()) == pytest.approx(expected, abs=0.006)
    assert history.get_column("loss")[:2].tolist() == [64.5, 192.5]


def test_time_before_a_resume_is_no_step():
    records = create_records(1240)  # The interval before version 1234 is 30 s.
    status, resumed_at = create_status(16, 1240), records[1233].metrics.saved_at - 1
    assert History(records, list_resume_times(status)).compute_interval_quantiles()[1.0] == 30
    status.events.append(Event(resumed_at, "resume", 1233, "the job was resumed"))
    assert History(records, list_resume_times(status)).compute_interval_quantiles()[1.0] == 0.5


@pytest.mark.parametrize("version_count", [8, 100, 5000])
def test_one_outlier_does_not_flatten_a_chart(version_count):
    records = create_records(version_count)
    records[-1] = replace_metrics(records[-1], saved_at=records[-2].metrics.saved_at + 93.5)
    chart = charts.create_history_charts(History(records), None)[1]
    assert (chart.y_ticks[-1][1], chart.note) == ("0.8", "cut off at 0.8; the maximum is 93.5")


@pytest.mark.parametrize(("rescaling_count", "is_problem"), [(2, False), (1, True)])
def test_rescaling_is_not_a_problem(rescaling_count, is_problem):
    counts = {"refused_count": 2, "event_counts": {"rescalings": rescaling_count}}
    history = History([replace_metrics(record, **counts) for record in create_records(1)])
    assert (
        "Refused and repeated steps" in render_page(create_status(16, 1), history)
    ) == is_problem


def test_summary_is_printed_without_python_syntax():
    summary = {"event_counts": {"copies": 1200, "patches": 2}, "excluded_workers": []}
    page = render_page(create_status(16, 3), History(), summary=summary)
    assert ">copies 1,200, patches 2</td>" in page and ">none</td>" in page


def test_joining_traffic_is_shown_if_there_was_any():
    records = create_records(3)
    assert "Joining traffic" not in render_page(create_status(16, 3), History(records))
    records[1:] = [replace_metrics(record, joining_bytes=100) for record in records[1:]]
    page = render_page(create_status(16, 3), History(records))
    assert "<dt>Joining traffic</dt><dd>200" in page


def test_bits_of_a_machine_are_the_maximum_of_the_versions_that_have_them():
    records = create_records(3)
    assert "Bits with the relay" not in render_page(create_status(16, 3), History(records))
    records[1] = replace_metrics(records[1], machine_bits_max=17.25)
    page = render_page(create_status(16, 3), History(records))
    assert "<dt>Bits with the relay</dt><dd>17.25<" in page
