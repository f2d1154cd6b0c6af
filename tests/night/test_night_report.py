"""The report of a night whose real `prepare` fails has the command's error."""

import html

import pytest

from gradcode.cli.main import main


@pytest.mark.parametrize(
    ("content", "expected"),
    [(None, "does not exist"), ("lane,ds,y\na,2024-01-01,1\n", "unique_id")],
)
def test_report_has_the_reason_for_a_refused_table(tmp_path, monkeypatch, content, expected):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    table = tmp_path / "history.csv"
    if content:
        table.write_text(content)
    options = [f"--state-dir={tmp_path}", f"--data={table}", "--night=2030-01-01", "--attempts=1"]
    assert main(["night", *options]) == 2
    report = html.unescape((tmp_path / "nights/2030-01-01/report.html").read_text())
    assert expected in report.partition("The append stage failed")[2].partition("</li>")[0]
    assert "see the log" not in report and "--dataset" not in report
