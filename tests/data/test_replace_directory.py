"""An interrupted replacement of an export leaves the old or the new model at its path."""

import sys

import pytest

from gradcode.common import atomic_files


def replace_with_interrupt(source, target, line_count, check_state):
    """Interrupt replace_directory before its line_count-th line. Return whether it finished."""

    def trace_line(frame, event, argument):
        nonlocal line_count
        if event == "line" and frame.f_code is atomic_files.replace_directory.__code__:
            check_state()
            if (line_count := line_count - 1) == 0:
                raise KeyboardInterrupt
        return trace_line

    previous_trace = sys.gettrace()
    sys.settrace(trace_line)
    try:
        atomic_files.replace_directory(source, target)
    except KeyboardInterrupt:
        return False
    finally:
        sys.settrace(previous_trace)
    return True


@pytest.mark.parametrize("has_exchange", [True, False])
def test_target_is_whole_after_an_interrupt_at_any_line(tmp_path, monkeypatch, has_exchange):
    if not has_exchange:
        monkeypatch.setattr(atomic_files, "_exchange_paths", lambda *paths: False)
    for line_count in range(1, 100):
        source, target = (tmp_path / str(line_count) / name for name in ("new", "old"))
        for directory in (source, target):
            directory.mkdir(parents=True)
            (directory / "weights").write_text(directory.name)

        def check_state(target=target):
            """What a SIGKILL at this line would leave."""
            candidates = [target] if has_exchange else target.parent.glob("old*")
            assert any((path / "weights").is_file() for path in candidates)

        has_finished = replace_with_interrupt(source, target, line_count, check_state)
        assert (target / "weights").read_text() in ("old", "new")
        if has_finished:
            break
    assert [(path / "weights").read_text() for path in (target, source)] == ["new", "old"]
    assert len(list(target.parent.iterdir())) == 2
