import pytest

from gradcode.protocol.leader.machines import Machines
from gradcode.schema.records import Exclusion

OWN, OTHER = {"CPU model": "a", "C library": "a"}, {"CPU model": "b", "C library": "a"}


@pytest.mark.parametrize(
    ("own", "sessions", "expected_state"),
    [
        ({}, [], "excluded"),
        ({}, [OTHER], "excluded"),
        (OWN, [OWN], "excluded"),
        (OWN, [], "incompatible"),
        (OWN, [OTHER], "incompatible"),
        (OWN, [OTHER, OWN], "incompatible"),
    ],
)
def test_worker_is_a_liar_only_if_its_machine_cannot_explain_the_contradiction(
    own, sessions, expected_state
):
    machines = Machines(own)
    for machine in sessions:
        machines.add_worker("worker-0", machine)
    exclusion = Exclusion("worker-0", "job", 1, "signed a wrong fingerprint", "")
    assert machines.classify_exclusion(exclusion).state == expected_state
