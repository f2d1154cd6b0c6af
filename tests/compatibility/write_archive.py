"""Writes the stored state of a release to an archive, with the digests that the release gives.

Usage: PYTHONPATH=CHECKOUT/src python write_archive.py RELEASE.tar.xz gradcode.pki.issuer

Run it once for each release, with that release first on the path. Never rewrite an archive.
The second argument is the module of the release that defines the validity of certificates.
"""

import csv
import json
import os
import random
import shutil
import subprocess
import sys
import tarfile
from datetime import date, timedelta
from itertools import product
from pathlib import Path

# A job stores absolute paths, so the directory's name is the same on every machine.
WORK_DIRECTORY = Path("/tmp/gradcode-archive")
SAVED_VERSION, RESUMED_VERSION = 5, 8
CODING = "[coding]\nmax_stragglers = 1\nmax_liars = 1\n"
COVARIATES = 'horizon = 7\nstatic_columns = ["region"]\nfuture_columns = ["promotion"]\n'
STORES = """[data]
path = "stores.csv"
horizon = 7
future_columns = ["is_open", "promotion", "price"]
open_column = "is_open"
"""
FILES = {
    "table.toml": f"""{CODING}
[model]
parameters = 10000
[training]
batch_size = 32
[storage]
snapshot_interval = 4
[data]
path = "history.csv"
{COVARIATES}""",
    "warm_start.toml": f"""{CODING}
[model]
parameters = 10000
precision = "float32"
warm_start = "table/model"
[training]
batch_size = 32
optimizer = "sgd"
fixed_batches = true
[compression]
reference = "diana"
[data]
path = "history.csv"
{COVARIATES}""",
    "pytorch.toml": f"""{CODING}
[model]
factory = "model.py:create_model"
[training]
batch_size = 32
""",
    "model.py": """import torch
from torch import nn


class Samples:
    def __init__(self):
        self.inputs, self.weights = torch.rand(64, 1, 24), torch.rand(24, 2)

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, index):
        inputs = torch.dropout(self.inputs[index], 0.2, train=True)
        return inputs[0], (inputs @ self.weights)[0].exp().log()


def create_model():
    layers = [nn.Linear(24, 16), nn.GELU(), nn.Dropout(0.1), nn.Tanh(), nn.Linear(16, 2)]
    return nn.Sequential(*layers), nn.MSELoss(), Samples()
""",
    "closures.toml": f"""{CODING}
[model]
parameters = 10000
[training]
batch_size = 32
{STORES}""",
    "shipments.toml": f"""{CODING}
[model]
parameters = 10000
[training]
batch_size = 32
[data]
path = "shipments-1.csv"
horizon = 7
future_columns = ["holiday"]
future_defaults = {{holiday = 0}}
duplicates = "sum"
missing = "zero"
""",
    "pytorch_history.toml": f"""{CODING}
[model]
factory = "forecaster.py:create_model"
[training]
batch_size = 32
{STORES}""",
    "forecaster.py": """from torch import nn

from gradcode.torch import mask_loss


def create_model(history):
    dataset = history.create_windows(inputs=["features"])
    features = dataset.features
    model = nn.Linear(features.feature_count, features.horizon)
    return model, mask_loss(nn.L1Loss(reduction="none")), dataset
""",
    "class_weights.toml": f"""{CODING}
[model]
factory = "classifier.py:create_model"
[training]
batch_size = 32
""",
    "classifier.py": """import torch
from layers import Classifier


def create_model():
    inputs = torch.randn(256, 8)
    labels = (inputs[:, 0] > 0).long() + (inputs[:, 1] > 1).long()
    loss = torch.nn.CrossEntropyLoss(torch.tensor([1.0, 2.0, 10.0]))
    return Classifier(), loss, torch.utils.data.TensorDataset(inputs, labels)
""",
    "layers.py": """import torch
from torch import nn


class Classifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.branch, self.norm, self.head = nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 3)

    def forward(self, inputs):
        if torch.rand(()) < 0.5:
            inputs = inputs + self.branch(inputs)
        return self.head(self.norm(inputs))
""",
    "hooks.toml": f"""{CODING}
[model]
factory = "hooks.py:create_model"
arguments = {{limit = 1e6}}
[training]
batch_size = 32
""",
    "clipping_hooks.toml": f"""{CODING}
[model]
factory = "hooks.py:create_model"
arguments = {{limit = 0.01}}
loss_reduction = "shard_mean"
[training]
batch_size = 32
""",
    "hooks.py": """import torch
from torch import nn


class Regressor(nn.Module):
    def __init__(self, limit):
        super().__init__()
        self.body, self.head, self.limit = nn.Linear(8, 8), nn.Linear(8, 3), limit
        self.head.weight.register_hook(lambda gradient: gradient.clamp(-10 * limit, 10 * limit))

    def forward(self, inputs):
        hidden = self.body(inputs).tanh()
        if hidden.requires_grad:
            hidden.register_hook(lambda gradient: 0.3 * gradient.clamp(-self.limit, self.limit))
        return self.head(hidden)


def compute_loss(outputs, targets):
    mask = targets > 0
    return ((outputs - targets).square() * mask).sum() / mask.sum().clamp(min=1)


def create_model(limit):
    inputs = torch.randn(256, 8)
    dataset = torch.utils.data.TensorDataset(inputs, inputs[:, :3] + 0.5)
    return Regressor(limit), compute_loss, dataset
""",
    "lightning_hook.toml": f"""{CODING}
[model]
factory = "lightning_hook.py:create_model"
[training]
batch_size = 32
""",
    "lightning_hook.py": """import lightning
import torch
from torch import nn


class Classifier(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(8, 3)

    def training_step(self, batch, batch_idx):
        return nn.functional.cross_entropy(self.layer(batch[0]), batch[1], ignore_index=2)

    def on_train_epoch_end(self):
        self.log("weight_norm", self.layer.weight.norm())

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), lr=0.01)


def create_model():
    inputs = torch.randn(256, 8)
    labels = (inputs[:, 0] > 0).long() + (inputs[:, 1] > 1).long()
    dataset = torch.utils.data.TensorDataset(inputs, labels)
    return Classifier(), torch.utils.data.DataLoader(dataset, batch_size=32)
""",
    "calendar.toml": f"""{CODING}
[model]
parameters = 10000
[training]
batch_size = 32
[data]
path = "lanes.csv"
horizon = 7
frequency = "day"
last_complete = "day"
duplicates = "sum"
missing = "zero"
future_columns = ["holiday"]
covariate_paths = ["lanes-calendar.csv"]
""",
    "weekly.toml": f"""{CODING}
[model]
parameters = 10000
[training]
batch_size = 32
steps = 5
quality_margin = 9
[data]
horizon = 2
frequency = "week"
duplicates = "sum"
missing = "zero"
overlap = "replace"
future_columns = ["promotion"]
""",
    "liar.toml": '[[faults]]\nkind = "lie"\nworkers = ["worker-4"]\n',
}
# The command, with certificates that are valid for millennia, so that no test sees them expire.
COMMAND_SOURCE = """
import datetime, importlib, sys
from gradcode.cli.main import main
authority, year = importlib.import_module(sys.argv[1]), datetime.timedelta(days=365)
authority.VALIDITY, authority.CLOCK_SKEW = 7000 * year, 30 * year
sys.exit(main(sys.argv[2:]))
"""
RUN_OPTIONS = {
    "table": ["--workers=5", "--faults=liar.toml"],
    "warm_start": ["--workers=4"],
    "pytorch": ["--workers=4"],
    "closures": ["--workers=4"],
    "shipments": ["--workers=4"],
    "pytorch_history": ["--workers=4"],
    "class_weights": ["--workers=4"],
    "hooks": ["--workers=4"],
    "clipping_hooks": ["--workers=4"],
    "lightning_hook": ["--workers=4"],
    "calendar": ["--workers=4"],
    "weekly": ["--workers=4", "--data=weekly-sums"],
}
# The run and the data of each file of forecasts.
FORECASTS = {
    "forecast.csv": ("table", "history.csv"),
    "closures-forecast.csv": ("closures", "stores.csv"),
    "pytorch-forecast.csv": ("pytorch_history", "stores.csv"),
    "shipments-forecast.csv": ("shipments", "shipments-1.csv"),
    "sums-forecast.csv": ("shipments", "sums"),
    "calendar-forecast.csv": ("calendar", "lanes.csv"),
    "weekly-forecast.csv": ("weekly", "weekly-sums"),
}


def write_table(path, header, rows):
    """The second value of each row is a number of days."""
    with open(path, "w", newline="") as file:
        dated_rows = ((key, date(2024, 1, 1) + timedelta(day), *rest) for key, day, *rest in rows)
        csv.writer(file).writerows([header, *dated_rows])


def iterate_store_rows(rng):
    """Stores close on random days, and store 0 also for the 90 days before the horizon."""
    for store, day in product(range(6), range(287)):
        is_open = int(rng.random() > 0.12 and not (store == 0 and 190 <= day < 280))
        promotion, price = int(rng.random() < 0.2), rng.choice([8, 10, 12])
        mean = 1000 * (store + 1) * is_open * (1 + promotion) / price
        target = round(mean * rng.uniform(0.9, 1.1)) if day < 280 else ""
        yield f"store-{store}", day, target, is_open, promotion, price


def iterate_shipment_rows(rng, days):
    """A day has up to three shipments. The rows of the horizon have no target."""
    for lane, day in product(range(4), range(days.start, days.stop + 7)):
        targets = [rng.randint(1, 40) for _ in range(rng.randrange(4))] if day in days else [""]
        yield from ((f"lane-{lane}", day, target, int(day % 11 == 0)) for target in targets)


def run_prepare(table, *arguments):
    """Releases up to 0.4.1 ran it without the covariate table, and stored the planned rows."""
    run_command("prepare", table, *arguments, f'--set=data.covariate_paths=["{table}"]')


def write_sum_datasets(rng):
    """appended-sums is the result of appending shipments-3.csv to sums."""
    for index, days in enumerate([range(100), range(100, 110), range(110, 120)], 1):
        rows = iterate_shipment_rows(rng, days)
        write_table(f"shipments-{index}.csv", ["unique_id", "ds", "y", "holiday"], rows)
    run_prepare("shipments-1.csv", "sums", "--job=shipments.toml")
    run_prepare("shipments-2.csv", "sums", "--append")
    shutil.copytree("sums", "appended-sums")
    run_prepare("shipments-3.csv", "appended-sums", "--append")


def write_weekly_datasets(rng):
    """Each export ends within a week, and has a daily plan for the next 18 days.

    appended-weekly-sums is the result of appending weekly-3.csv to weekly-sums.
    """
    promotions = {key: int(rng.random() < 0.3) for key in product(range(4), range(320))}
    for index, days in enumerate([range(282), range(282, 283), range(283, 291)], 1):
        rows = [
            (f"lane-{lane}", day, rng.randint(10, 20) * (1 + value) if day in days else "", value)
            for (lane, day), value in promotions.items()
            if days.start <= day < days.stop + 18
        ]
        write_table(f"weekly-{index}.csv", ["unique_id", "ds", "y", "promotion"], rows)
    run_prepare("weekly-1.csv", "weekly-sums", "--job=weekly.toml")
    run_prepare("weekly-2.csv", "weekly-sums", "--append")
    shutil.copytree("weekly-sums", "appended-weekly-sums")
    run_prepare("weekly-3.csv", "appended-weekly-sums", "--append")


def write_night_state():
    """The night appends one table of --data and one of incoming/."""
    Path("state/incoming").mkdir(parents=True)
    shutil.copy("weekly-2.csv", "state/incoming")
    options = ["--state-dir=state", "--night=2030-01-01", "--workers=4", "--data=weekly-1.csv"]
    paths = '--set=data.covariate_paths=["weekly-1.csv", "weekly-2.csv"]'
    run_command("night", "weekly.toml", *options, paths)
    for path in Path("state").glob("nights/*/runs/*/logs"):
        shutil.rmtree(path)
    for path in [*Path("state").rglob("report.html"), *Path("state").rglob("etcd.log")]:
        path.unlink()


def run_command(*arguments):
    command = [sys.executable, "-c", COMMAND_SOURCE, sys.argv[2], *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def write_run(name):
    """Train the run, and return the digests of its versions and of those that a resume adds."""
    train = ["train", f"{name}.toml", "--relays=0", *RUN_OPTIONS[name]]
    run_command(*train, f"--output-dir={name}", f"--steps={SAVED_VERSION}")
    shutil.copytree(name, "resumed")
    run_command(*train, "--output-dir=resumed", f"--steps={RESUMED_VERSION}")
    records = json.loads(run_command("versions", "resumed", "--json"))
    for path in ["resumed", f"{name}/logs"]:
        shutil.rmtree(path)
    for path in [Path(name, "report.html"), *Path(name).glob("replicas/*/etcd.log")]:
        path.unlink()
    return [record["model_digest"] for record in records]


def remove_owner(member):
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def write_archive(archive_path):
    for name, text in FILES.items():
        Path(name).write_text(text)
    run_command("generate", "history.csv", "--series=4", "--days=70", "--covariates")
    run_command("prepare", "history.csv", "dataset", "--job=table.toml")
    header = ["unique_id", "ds", "y", "is_open", "promotion", "price"]
    write_table("stores.csv", header, iterate_store_rows(random.Random(0)))
    write_sum_datasets(random.Random(1))
    write_weekly_datasets(random.Random(2))
    write_night_state()
    run_command("generate", "lanes.csv", "--shipments", "--series=6", "--days=400")
    Path("digests.json").write_text(json.dumps({name: write_run(name) for name in RUN_OPTIONS}))
    for path in Path("table").glob(f"replicas/*/snapshots/*/*0{SAVED_VERSION}-*"):
        path.unlink()  # Leaves an earlier snapshot and a payload, as an interrupted run does.
    for output, (run, data) in FORECASTS.items():
        options = ["--run-model-code"] if run.startswith("pytorch") else []
        options += ["--job=calendar.toml"] * (run == "calendar")
        options += ['--set=data.covariate_paths=["weekly-2.csv"]'] * (run == "weekly")
        run_command("predict", f"{run}/model", f"--data={data}", f"--output={output}", *options)
    addresses = [f"--coordinator=east=127.0.0.1:{port}" for port in (7000, 7010, 7020)]
    run_command("init", "cluster", *addresses)
    run_command("enroll", "worker-0", "--site=east", "--cluster=cluster")
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        archive.add(".", filter=remove_owner)


if __name__ == "__main__":
    archive_path = Path(sys.argv[1]).absolute()
    WORK_DIRECTORY.mkdir()
    try:
        os.chdir(WORK_DIRECTORY)
        write_archive(archive_path)
    finally:
        shutil.rmtree(WORK_DIRECTORY)
