import pytest
from cli.cli_fixtures import SMALL_JOB
from cli.test_replay import write_history

from gradcode.cli.main import main
from gradcode.common.parallel import get_thread_count, set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import prepare_inputs


@pytest.fixture(scope="session")
def job_file(tmp_path_factory):
    directory = tmp_path_factory.mktemp("job")
    assert main(["generate", str(directory / "history.csv"), "--series=8", "--days=200"]) == 0
    (directory / "job.toml").write_text(SMALL_JOB + '[data]\npath = "history.csv"\n')
    return directory / "job.toml"


@pytest.fixture(scope="session")
def stored_run(job_file, tmp_path_factory):
    """Three complete replicas of a finished job, written without a cluster."""
    run = tmp_path_factory.mktemp("run")
    config = load_job_config(job_file, ["training.quality_gate=true"])
    spec = create_job_spec("job", config, prepare_inputs(config, run / "inputs"), 4)
    write_history(run, spec)
    return run


@pytest.fixture
def call_main(capsys):
    """Return a function that runs a command in this process and returns its output."""

    def run(*arguments, expected_status=0):
        capsys.readouterr()
        try:
            status = main([str(argument) for argument in arguments])
        except SystemExit as error:
            status = error.code
        output = capsys.readouterr()
        assert status == expected_status, output
        return output

    thread_count = get_thread_count()
    yield run
    set_thread_count(thread_count)
