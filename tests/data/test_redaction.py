"""The secrets of a URL stay out of errors, logs and the specs of nodes that read no input."""

import logging

import msgspec
import pytest
from mock_store import PASSWORD, serve_directory

from gradcode.cli.main import main
from gradcode.job_file import load_job_config
from gradcode.monitoring.logs import JsonFormatter
from gradcode.redaction import redact_text
from gradcode.schema.job import (
    JobInputs,
    Region,
    create_job_spec,
    has_secret_arguments,
    redact_job_spec,
    redact_source_paths,
)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("http://user:pw@host/data", "http://***@host/data"),
        ("https://token@host:8443/data", "https://***@host:8443/data"),
        ("ftp://user:a p@s/sw#rd@host/a", "ftp://***@host/a"),
        ("http://user:12ab@host/a: 503", "http://***@host/a: 503"),
        ("http://user:1234@host/a", "http://***@host/a"),
        ("zip://a.csv::https://u:pw@host/a.zip", "zip://***@host/a.zip"),
        ("url='https://host/a.csv?sig=a%2Fb&x=1'", "url='https://host/a.csv?***'"),
        ("read https://host/a?token: 403", "read https://host/a?***: 403"),
        ("bucket/key?X-Amz-Signature=abc is absent", "bucket/key?*** is absent"),
        ("http://a:b@x/1 and http://c:d@y/2?k=v.", "http://***@x/1 and http://***@y/2?***."),
    ],
)
def test_secrets_are_masked(text, expected):
    assert redact_text(text) == expected
    assert redact_text(expected) == expected


@pytest.mark.parametrize(
    "text",
    [
        "http://host:8080/exports/a@b.csv",
        "http://[::1]:80/data",
        "s3://bucket: denied for a@example.com",
        "unknown key sed; did you mean seed?",
    ],
)
def test_text_without_secrets_is_unchanged(text):
    assert redact_text(text) == text


def test_each_receiver_gets_only_the_secrets_that_it_reads():
    overrides = [
        "data.path=https://host/table.csv?sig=TABLE",
        "model.warm_start=https://user:WARM@host/model",
        'model.arguments.urls=["https://user:ARGUMENT@host/images"]',
    ]
    inputs = JobInputs("0" * 64, (Region("dense", 10),), "inputs", "https://user:DATASET@host/set")
    spec = create_job_spec("job", load_job_config(None, overrides), inputs, 16)

    def list_secrets(value):
        text = msgspec.json.encode(value).decode()
        return [name for name in ("TABLE", "WARM", "ARGUMENT", "DATASET") if name in text]

    assert list_secrets(redact_source_paths(spec)) == ["ARGUMENT", "DATASET"]
    assert list_secrets(redact_job_spec(spec)) == []
    assert redact_job_spec(spec).code == spec.code


def test_urls_that_are_keys_are_masked_and_stay_distinct():
    arguments = '{"https://u:SECRET@host/a" = 1, "https://v:SECRET@host/a" = 2, plain = 3}'
    config = load_job_config(None, [f"model.arguments.weights={arguments}"])
    spec = create_job_spec("job", config, JobInputs("0" * 64, (Region("dense", 10),), ""), 16)
    assert has_secret_arguments(spec)
    redacted = redact_job_spec(spec)
    expected = {"https://***@host/a": 1, "https://***@host/a (2)": 2, "plain": 3}
    assert redacted.config.model.arguments == {"weights": expected}
    assert not has_secret_arguments(redacted)


def test_log_records_are_redacted():
    url = f"https://user:{PASSWORD}@host/a"
    error = OSError(url)
    fields = {"msg": "cannot read %s", "args": (url,), "exc_info": (OSError, error, None)}
    record = logging.makeLogRecord(fields | {"location": url, "cause": error})
    line = JsonFormatter("worker-0").format(record)
    assert PASSWORD not in line
    assert line.count("https://***@host/a") == 4


@pytest.mark.parametrize("outage_status", [None, 403, 503])
@pytest.mark.parametrize(
    "template",
    [
        "http://user:{secret}@{host}/absent",
        "http://user:{secret}/2@{host}/absent",
        "http://{host}/absent.csv?signature={secret}",
        "unknown://user:{secret}@{host}/absent",
        "s3://key:{secret}@bucket/absent",
    ],
)
def test_errors_of_commands_are_redacted(tmp_path, capsys, template, outage_status):
    with serve_directory(tmp_path) as store:
        store.outage_status = outage_status
        url = template.format(secret=PASSWORD, host=store.url.removeprefix("http://"))
        assert main(["prepare", url, str(tmp_path / "dataset")]) != 0
        assert main(["predict", url, "--data", url, "--output", str(tmp_path / "a.csv")]) != 0
        with pytest.raises(SystemExit):
            main(["stop", url])
    output = capsys.readouterr()
    assert PASSWORD not in output.out + output.err
    assert output.err.count("***") >= 3


@pytest.mark.long
def test_export_of_a_torch_model_has_no_secret_of_its_arguments(tmp_path):
    import torch

    from gradcode.tasks.pytorch.export import write_export
    from gradcode.tasks.pytorch.source import Factory

    arguments = {"width": 4, "urls": [f"https://user:{PASSWORD}@host/images"]}
    write_export(tmp_path, torch.nn.Linear(1, 1), Factory("a.py", "f", b"", arguments), None, 2)
    description = msgspec.json.decode((tmp_path / "torch_model.json").read_bytes())
    assert description["arguments"] == {"width": 4, "urls": ["https://***@host/images"]}
