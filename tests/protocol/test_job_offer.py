from msgspec.structs import replace
from simulation.cluster import Simulation
from simulation.nodes import LeaderProcess
from simulation.schedule import Schedule

from gradcode.protocol.messages import JobOffer


def test_only_workers_are_offered_the_password_of_the_dataset(monkeypatch):
    create_spec, send_frame, offers = Schedule.create_spec, LeaderProcess.send, {}

    def create_remote_spec(schedule):
        spec = create_spec(schedule)
        return replace(spec, inputs=replace(spec.inputs, dataset_location="http://a:secret@b/c"))

    def record_offer(leader, name, message, *arguments):
        if isinstance(message, JobOffer):
            offers[name] = message.spec.inputs.dataset_location
        send_frame(leader, name, message, *arguments)

    monkeypatch.setattr(Schedule, "create_spec", create_remote_spec)
    monkeypatch.setattr(LeaderProcess, "send", record_offer)
    Simulation(Schedule(relay_count=2)).run_until_saved(1)
    assert {offers["relay-0"], offers["relay-1"]} == {"http://***@b/c"}
    assert offers["worker-0"] == "http://a:secret@b/c"
