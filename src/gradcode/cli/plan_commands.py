"""The plan command."""

import argparse
import sys
import tempfile
from pathlib import Path

import msgspec

from gradcode.cli.options import (
    Subparsers,
    add_command,
    add_job_options,
    load_settings,
    parse_positive_integer,
    print_json,
    print_setting_warnings,
)
from gradcode.errors import InputError
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import Fleet
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec, Region, create_job_spec

DEFAULT_WORKER_COUNT = 16
# Option: the field of Fleet, its inclusive range and the help text.
FLEET_OPTIONS = {
    "--workers": ("worker_count", 1, 20_000, "number of workers"),
    "--relays": ("relay_count", 0, 20_000, "separate relays (default: workers relay; 0: none)"),
    "--sites": ("site_count", 1, 16, "number of sites"),
    "--worker-cores": ("worker_cores", 1, 1024, "cores per worker"),
    "--relay-cores": ("relay_cores", 1, 1024, "cores per relay"),
    "--coordinator-cores": ("coordinator_cores", 1, 1024, "cores per coordinator"),
    "--link-gbit": ("link_gbit_per_second", 0.001, 10_000, "link speed of each node, in Gbit/s"),
    "--disk-mb": ("disk_megabytes_per_second", 1, 1e6, "coordinator write speed, in MB/s"),
    "--round-trip-ms": ("site_round_trip_milliseconds", 0, 10_000, "round trip between sites"),
    "--straggler-fraction": ("straggler_fraction", 0, 0.5, "fraction of workers that are slow"),
    "--straggler-factor": ("straggler_factor", 1, 1000, "slowdown of a straggler"),
}


def add_commands(subparsers: Subparsers) -> None:
    summary = "show the code, bits, copies, resources and step time of a job"
    parser = add_command(subparsers, "plan", run_plan, summary)
    add_job_options(parser)
    defaults = Fleet(DEFAULT_WORKER_COUNT)
    for option, (field, _, _, text) in FLEET_OPTIONS.items():
        default = getattr(defaults, field)
        parser.add_argument(
            option,
            dest=field,
            type=type(default),
            metavar="N",
            default=None if option == "--relays" else default,
            help=text if option == "--relays" else f"{text} (default: {default:g})",
        )
    parser.add_argument(
        "--colluders", type=int, metavar="N", help="say whether N colluders are stopped"
    )
    for option, text in [
        ("--series", "series that the night forecasts (default: 1,000,000)"),
        ("--predict-cores", "cores that forecast them (default: 32)"),
    ]:
        parser.add_argument(option, type=parse_positive_integer, metavar="N", help=text)
    parser.add_argument("--costs", type=Path, metavar="FILE", help="TOML file of measured costs")
    parser.add_argument("--json", action="store_true", help="print JSON")


def _create_fleet(arguments: argparse.Namespace) -> Fleet:
    values = {}
    for option, (field, minimum, maximum, _) in FLEET_OPTIONS.items():
        value = values[field] = getattr(arguments, field)
        if value is not None and not minimum <= value <= maximum:
            raise InputError(f"{option} {value} is not between {minimum:g} and {maximum:g}")
    worker_count, site_count = values["worker_count"], values["site_count"]
    if site_count > worker_count:
        raise InputError(f"--sites {site_count} exceeds --workers {worker_count}")
    relay_count = values.pop("relay_count")
    return Fleet(**values, relay_count=relay_count or 0, has_hosted_relays=relay_count is None)


def _load_costs(path: Path | None) -> Costs:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=Costs) if path else COSTS
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"--costs {path}: {error}") from error


def _create_spec(config: JobConfig, fleet: Fleet, costs: Costs) -> tuple[JobSpec, Costs]:
    """Return the job and its costs. Only a PyTorch model is built, to count and time it."""
    if config.model.factory is None:
        inputs = JobInputs("", (Region("weights", config.model.parameters),), "")
        return create_job_spec("plan", config, inputs, fleet.worker_count), costs
    from gradcode.common.parallel import get_core_count, set_thread_count
    from gradcode.planning.gradient_timing import measure_gradient_costs
    from gradcode.tasks.registry import prepare_inputs

    with tempfile.TemporaryDirectory() as work_directory:
        inputs = prepare_inputs(config, Path(work_directory))
        spec = create_job_spec("plan", config, inputs, fleet.worker_count)
        source = "from --costs; remove it there to time the model"
        if costs.gradient_ns_per_sample == COSTS.gradient_ns_per_sample:
            set_thread_count(min(fleet.worker_cores, get_core_count()))
            costs, source = measure_gradient_costs(spec, costs), "timed on this machine"
    print(
        f"gradient_ns_per_sample = {costs.gradient_ns_per_sample:.3g} ({source})", file=sys.stderr
    )
    return spec, costs


def run_plan(arguments: argparse.Namespace) -> int:
    from gradcode.planning.plan import DEFAULT_PREDICTION, Prediction, create_plan, format_plan

    config, fleet = load_settings(arguments).config, _create_fleet(arguments)
    spec, costs = _create_spec(config, fleet, _load_costs(arguments.costs))
    series_count = arguments.series or DEFAULT_PREDICTION.series_count
    prediction = Prediction(series_count, arguments.predict_cores or DEFAULT_PREDICTION.core_count)
    plan = create_plan(spec, fleet, costs, prediction)
    print_setting_warnings(spec, fleet.worker_count)
    if (arguments.colluders or 0) > plan.max_colluders:
        print(
            f"{arguments.colluders} colluders can get a wrong step saved; to stop them, set "
            f"coding.max_colluders = {arguments.colluders}",
            file=sys.stderr,
        )
    if arguments.json:
        print_json(plan)
    else:
        print(format_plan(plan))
    return 0
