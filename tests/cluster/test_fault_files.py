"""The fault file's validation and the draw of victims."""

import re
from pathlib import Path

import pytest

from gradcode.errors import InputError
from gradcode.testing.channel import DirectoryChannel
from gradcode.testing.faults import load_fault_file, parse_faults
from gradcode.testing.victims import VictimDraw

ROOT = Path(__file__).parents[2]
NAMES = [f"worker-{index}" for index in range(48)]
GROUPS = {name: index % 3 for index, name in enumerate(NAMES)}
FLEET = {"worker": NAMES, "relay": ["relay-0"], "coordinator": ["coordinator-0"]}


def create_draw(*faults, names=NAMES, seed=1):
    draw = VictimDraw(parse_faults({"seed": seed, "faults": faults}), "worker", names)
    draw.set_groups(GROUPS)
    return draw


def test_examples_and_the_manual_are_valid(tmp_path):
    paths = sorted((ROOT / "examples" / "faults").glob("*.toml"))
    manual = (ROOT / "docs" / "fault-files.md").read_text()
    for index, text in enumerate(re.findall("```toml\n(.*?)```", manual, re.DOTALL)):
        paths.append(tmp_path / f"{index}.toml")
        paths[-1].write_text(text)
    assert len(paths) > 5
    for path in paths:
        faults = load_fault_file(path)
        faults.check_fleet(FLEET)
        assert faults.faults


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ({"kind": "explode"}, "explode"),
        ({"kind": "kill", "count": 1, "duration": 1}, "duration"),
        ({"kind": "kill"}, "exactly one of workers, count and fraction"),
        ({"kind": "kill", "count": 1, "fraction": 0.5}, "exactly one"),
        ({"kind": "kill", "fraction": 2}, "fraction"),
        ({"kind": "kill", "count": 1, "step": 5, "until_step": 5}, "until_step = 5"),
        ({"kind": "lie", "count": 1, "behavior": "fib"}, "fib"),
        ({"kind": "lie", "relays": ["relay-0"]}, "relays does not apply"),
        ({"kind": "lie", "workers": ["worker-48"]}, "no worker 'worker-48'"),
        ({"kind": "slow_compute", "count": 1, "factor": 0.5}, "factor"),
        ({"kind": "collude", "count": 49}, "needs 49 workers, but there are 48"),
        ({"kind": "faulty_relay", "count": 2, "behavior": "slow"}, "needs 2 relays"),
    ],
)
def test_invalid_fault_is_named(fault, message):
    with pytest.raises(InputError, match=message) as error:
        parse_faults({"faults": [fault]}).check_fleet(FLEET)
    assert "faults[0]" in str(error.value)


def test_victims_depend_only_on_seed_version_and_the_set_of_names():
    fault = {"kind": "slow_compute", "fraction": 0.03, "resample": True}

    def list_draws(**options):
        return [tuple(create_draw(fault, **options).list_victims(0, v)) for v in range(1, 20)]

    assert list_draws() == list_draws(names=NAMES[::-1]) != list_draws(seed=2)
    assert {len(victims) for victims in list_draws()} == {2}
    assert len(set(list_draws())) > 10


def test_fixed_faults_have_different_victims():
    draw = create_draw(
        {"kind": "collude", "count": 5, "placement": "one_group"},
        {"kind": "pause", "count": 10},
        {"kind": "lie", "count": 10},
        {"kind": "kill", "workers": NAMES[:5]},
    )
    assert len({name for index in range(4) for name in draw.list_victims(index, 1)}) == 30


@pytest.mark.parametrize(
    ("selection", "expected_counts"),
    [
        ({"count": 10, "placement": "one_group"}, [10, 0, 0]),
        ({"count": 20, "placement": "one_group", "group": 2}, [4, 0, 16]),
        ({"count": 2, "placement": "each_group"}, [2, 2, 2]),
        ({"group": 1}, [0, 16, 0]),
    ],
)
def test_placement_follows_the_groups(selection, expected_counts):
    draw = create_draw({"kind": "collude", **selection})
    victims = draw.list_victims(0, 1)
    assert [sum(GROUPS[n] == group for n in victims) for group in range(3)] == expected_counts
    assert set(victims) == {n for n in NAMES if draw.find_rank(0, 1, n, GROUPS[n]) is not None}


def test_channel_keeps_the_first_value(tmp_path):
    first, second = (DirectoryChannel(tmp_path / name) for name in NAMES[:2])
    assert second.get_value("key") is None
    assert first.propose_value("key", "a") == second.propose_value("key", "b") == "a"
