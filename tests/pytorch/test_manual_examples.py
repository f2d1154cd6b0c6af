"""Each example of docs/pytorch.md that defines a job trains as it is printed."""

import re
import textwrap
from importlib.util import find_spec
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet
import pytest
from torch_jobs import prepare_job, train_job, write_history

MANUAL = (Path(__file__).parents[2] / "docs" / "pytorch.md").read_text()
BLOCKS = re.findall(r"^```python\n(.*?)^```", MANUAL, re.MULTILINE | re.DOTALL)
# The names that the examples leave to the reader, by a text that selects the example.
PREAMBLES = {
    "def create_model(width)": "",
    "MyLightningModule": """
        import lightning

        class MyLightningModule(lightning.LightningModule):
            def __init__(self):
                super().__init__()
                self.layer = nn.Linear(2, 1)

            def training_step(self, batch):
                return self.layer(batch).square().mean()

        class MyDataModule(lightning.LightningDataModule):
            def train_dataloader(self):
                return torch.utils.data.DataLoader(torch.randn(50, 2))
    """,
    "ParquetDataset(": """
        model = nn.Sequential(nn.Unflatten(0, (-1, 1)), nn.Linear(1, 1), nn.Flatten(0))
        loss = nn.MSELoss()
    """,
    "count_targets": """
        model = nn.Linear(2, 1)
        dataset = [
            {"input": torch.randn(2), "y": torch.ones(1), "weight": torch.rand(1)} for _ in range(9)
        ]
    """,
    "CosineAnnealingLR": """
        model, loss = nn.Sequential(), nn.MSELoss()
        model.body, model.head = nn.Linear(2, 4), nn.Linear(4, 1)
        loader = torch.utils.data.DataLoader([(torch.randn(2), torch.ones(1)) for _ in range(50)])
    """,
    "import mask_loss": "",
    "NHITS(": """
        from neuralforecast.models import NHITS
        from pytorch_forecasting import TemporalFusionTransformer
    """,
}
IMPORTS = "import torch\nfrom torch import nn\nfrom gradcode.torch import Training\n"


def test_every_example_of_a_factory_is_listed():
    blocks = [block for block in BLOCKS if re.search(r"^ *return ", block, re.MULTILINE)]
    assert [key for block in blocks for key in PREAMBLES if key in block] == list(PREAMBLES)
    assert len(blocks) == len(PREAMBLES)


@pytest.mark.long
@pytest.mark.filterwarnings("ignore")
@pytest.mark.skipif(not find_spec("neuralforecast"), reason="needs gradcode[examples]")
@pytest.mark.parametrize("key", PREAMBLES)
def test_example_trains_through_a_checked_step(tmp_path, key):
    block = next(block for block in BLOCKS if key in block)
    source = textwrap.dedent(PREAMBLES[key]) + block.replace("s3://bucket", str(tmp_path))
    if "def create" not in block:
        source = "def create_model():\n" + textwrap.indent(source, "    ")
    (file := tmp_path / "model.py").write_text(IMPORTS + source)
    for name in ("train", "validation"):
        values = [index / 100 for index in range(100)]
        pyarrow.parquet.write_table(pa.table({"x": values, "y": values}), tmp_path / name)
    sections = {"training": {"steps": 4, "batch_size": 32}}
    if "history" in block:
        sections["data"] = write_history(tmp_path / "history.csv", "abcd")
    arguments = {"width": 16} if "width" in block else {}
    for function in re.findall(r"^def (create_\w+)", source, re.MULTILINE):
        spec = prepare_job(tmp_path / function, function, arguments, file=file, **sections)
        task, weights = train_job(spec, tmp_path / function / "export")
        assert (weights != task.create_weights()).any()
