"""The files in deploy/, as far as they can run without systemd, Kubernetes or Slurm."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from cli.cli_fixtures import run_command, start_command, wait_until

from gradcode.cli.main import create_parser
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.nodes.ports import LOOPBACK, reserve_ports

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def test_gradcode_commands_of_units_and_manifests_parse():
    paths = [*DEPLOY_DIRECTORY.glob("systemd/*"), *DEPLOY_DIRECTORY.glob("kubernetes/*")]
    text = "\n".join(path.read_text() for path in paths).replace("\\\n", "")
    text = re.sub(r"\$\{BOOTSTRAP:\+--bootstrap}|\$GRADCODE_BOOTSTRAP", "--bootstrap", text)
    commands = re.findall(r"(?:bin/|exec |\|\| |^ +)gradcode (.*)", text, re.MULTILINE)
    assert len(commands) == 10
    for command in commands:
        create_parser().parse_args(shlex.split(command))


def write_script(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)


def install_slurm_substitutes(directory):
    """Return the environment of a batch script. Like Slurm's, srun kills its task on SIGTERM."""
    write_script(
        directory / "srun",
        f"""while [ "${{1#--}}" != "$1" ]; do shift; done
        setsid "$@" & echo $! > {directory}/task-$SLURMD_NODENAME
        trap 'kill -KILL -$!; exit 137' TERM; wait $!""",
    )
    write_script(directory / "scancel", f"kill $(cat {directory}/task-$SLURMD_NODENAME)")
    environment = {"PATH": f"{directory}:{os.environ['PATH']}", "TMPDIR": str(directory)}
    variables = {"SLURM_JOB_ID": "1", "SLURM_LOCALID": "0", "SLURMD_NODENAME": "node-0"}
    return os.environ | environment | variables


def test_slurm_nodes_that_share_tmpdir_have_their_own_credentials_and_get_sigterm(tmp_path):
    environment = install_slurm_substitutes(tmp_path)
    write_script(
        tmp_path / "gradcode",
        """[ "$1" = worker ] || exit 0
        trap 'touch "$2/drained"; exit' TERM; touch "$2/running"; while sleep 0.01; do :; done""",
    )
    for count, name in enumerate(["node-0", "node-1"], 1):
        command = [DEPLOY_DIRECTORY / "slurm_workers.sh", "token"]
        with subprocess.Popen(command, env=environment | {"SLURMD_NODENAME": name}) as script:
            try:
                wait_until(lambda count=count: len(list(tmp_path.glob("*/running"))) == count)
            finally:
                script.terminate()
        assert (script.returncode, len(list(tmp_path.glob("*/drained")))) == (0, count)


def test_cache_home_of_each_unit_is_the_directory_that_systemd_makes_writable():
    texts = [path.read_text() for path in DEPLOY_DIRECTORY.glob("systemd/*.service")]
    pairs = [re.findall(r"(?:CacheDirectory|XDG_CACHE_HOME)=(.*)", text) for text in texts]
    assert [pair for pair in pairs if pair] == [["gradcode", "/var/cache/gradcode"]] * 3


def test_every_container_has_an_init_process():
    paths = [DEPLOY_DIRECTORY / "Dockerfile", *DEPLOY_DIRECTORY.glob("kubernetes/*")]
    text = "".join(path.read_text() for path in paths)
    assert re.findall(r'(?:ENTRYPOINT|command:) \["?(\w+)', text) == ["tini"] * 5


@pytest.mark.long
def test_slurm_task_enrolls_a_worker_that_leaves_on_sigterm(tmp_path):
    environment = install_slurm_substitutes(tmp_path)
    write_script(tmp_path / "gradcode", f'exec {sys.executable} -m gradcode "$@"')
    with LocalCluster(tmp_path / "run", 0) as cluster, reserve_ports() as ports:

        def list_connected_names():
            nodes = cluster.client.get_status().nodes
            return {node.name for node in nodes if node.state != "gone"}

        option = f"--cluster={cluster.run.credentials}"
        token_options = [f"--server={LOOPBACK}:{ports[0]}", "--site=site-0", "--count=1"]
        (tmp_path / "token").write_text(run_command("token", option, *token_options).stdout)
        command = [DEPLOY_DIRECTORY / "slurm_workers.sh", tmp_path / "token", "--threads=1"]
        command.append("--relay-port=0")
        expected_names = {"worker-127-0-0-1", "worker-127-0-0-1/relay"}
        with (
            start_command(
                "enroll-server", option, f"--listen-host={LOOPBACK}", f"--port={ports[0]}"
            ),
            subprocess.Popen(command, env=environment) as task,
        ):
            try:
                wait_until(lambda: list_connected_names() == expected_names)
            finally:
                task.terminate()
        assert task.returncode == 0
        wait_until(lambda: not list_connected_names())


def test_status_page_of_the_manifests_is_open_only_to_labeled_namespaces():
    documents = (DEPLOY_DIRECTORY / "kubernetes/coordinators.yaml").read_text().split("---\n")
    (policy,) = [text for text in documents if "kind: NetworkPolicy" in text]
    selector, _, ingress = policy.partition("  ingress:\n")
    assert "app: gradcode-coordinator" in selector
    rules = re.split(r"^    - ", ingress, flags=re.MULTILINE)[1:]
    (rule,) = [text for text in rules if "7405" in text or "ports:" not in text]
    assert 'gradcode/monitoring: "true"' in rule.partition("from:")[2]


def test_unit_restarts_an_interrupted_night_after_a_reboot():
    """Persistent=true would not: it repeats only a trigger that the timer has missed."""
    service, timer, resume_service = (
        (DEPLOY_DIRECTORY / f"systemd/gradcode-nightly{suffix}").read_text()
        for suffix in (".service", ".timer", "-resume.service")
    )
    state_directory = re.search(r"--state-dir (\S+)", service)[1]
    assert {
        f"ConditionPathExists={state_directory}/unfinished",
        "ExecStart=systemctl start --no-block gradcode-nightly.service",
        "WantedBy=multi-user.target",
    } <= set(resume_service.splitlines())
    assert "Also=gradcode-nightly-resume.service" in timer
