"""Adds the failed stages and the missing tables of a night to the results of its job."""

import json
import re
from collections.abc import Sequence
from html import escape

from gradcode.common.atomic_files import write_atomically
from gradcode.storage.run_directory import RunDirectory, write_json

_NIGHT_SECTION = re.compile(r'<section id="night".*?</section>', re.DOTALL)


def insert_problems(page: str, problems: Sequence[str]) -> str:
    """Return the job's report with problems above its outcome, in place of an earlier run's."""
    page = _NIGHT_SECTION.sub("", page)
    if not problems:
        return page
    items = "".join(f"<li>{escape(problem)}</li>" for problem in problems)
    section = (
        '<section id="night" class="panel hold"><h2>The night is incomplete</h2>'
        f"<ul>{items}</ul></section>"
    )
    page = page.replace("No fault was recorded.", "The training recorded no fault.")
    index = max(page.find('<section id="outcome"'), 0)
    return page[:index] + section + page[index:]


def write_night_problems(night: RunDirectory, problems: Sequence[str]) -> None:
    """Replace the problems of an earlier call in the report and the summary, where they exist."""
    # The name of a table need not be UTF-8.
    problems = [text.encode(errors="backslashreplace").decode() for text in problems]
    if night.report_file.exists():
        page = insert_problems(night.report_file.read_text("utf-8"), problems)
        write_atomically(night.report_file, page.encode())
    if night.summary_file.exists():
        summary = json.loads(night.summary_file.read_bytes())
        earlier = summary.get("night_problems", ())
        job_problems = [text for text in summary.get("problems", ()) if text not in earlier]
        summary |= {"problems": [*job_problems, *problems], "night_problems": list(problems)}
        write_json(night.summary_file, summary)
