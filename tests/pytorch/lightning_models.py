"""LightningModules as users write them. Each fault is one way to leave the supported subset."""

import lightning
import torch
import torchmetrics
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from gradcode.torch import mask_loss

EPOCH_LENGTH = 5


class Classifier(lightning.LightningModule):
    def __init__(self, fault=None):
        super().__init__()
        self.save_hyperparameters()
        self.automatic_optimization = fault != "manual"
        self.layers = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 3))
        self.accuracy = torchmetrics.Accuracy("multiclass", num_classes=3)
        self.area = torchmetrics.AUROC("multiclass", num_classes=3)
        self.mean_loss = torchmetrics.MeanMetric()
        self.losses, self.predictions = [], []

    def training_step(self, batch, batch_idx):
        logits, fault = self.layers(batch[0]), self.hparams.fault
        loss = nn.functional.cross_entropy(logits, batch[1])
        self.accuracy(logits, batch[1])
        self.area.update(logits, batch[1])
        self.mean_loss.update(loss.detach())
        self.losses.append(loss.detach())
        self.log_dict({"accuracy": self.accuracy, "lr": self.optimizers().param_groups[0]["lr"]})
        if fault == "list" or (fault == "late_list" and self.global_step == 3):
            loss = loss / torch.stack(self.losses).mean()
        if fault == "metric":
            loss = loss / self.mean_loss.compute()
        if fault == "max_steps":
            loss = loss * self.global_step / self.trainer.max_steps
        return {"loss": loss * (1 + self.current_epoch + batch_idx / 10)}

    def validation_step(self, batch):
        self.predictions.append(self.layers(batch[0]).argmax(1))
        self.log("val_loss", (self.predictions[-1] != batch[1]).float().mean())

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.2, momentum=0.5)
        if self.hparams.fault == "two_optimizers":
            return optimizer, torch.optim.SGD(self.parameters())
        return [optimizer], [
            torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0.1, self.trainer.max_epochs)
        ]


class ClippingClassifier(Classifier):
    def configure_gradient_clipping(self, optimizer, *_, **__):
        self.clip_gradients(optimizer, 1)


class AveragingClassifier(Classifier):
    def on_train_batch_end(self, *_):
        pass


class Points(lightning.LightningDataModule):
    def setup(self, stage):
        inputs = torch.randn(600, 8, generator=torch.Generator().manual_seed(0))
        self.datasets = [TensorDataset(x, x[:, :3].argmax(1)) for x in inputs.split(500)]

    def on_after_batch_transfer(self, batch, dataloader_idx):
        return 2 * batch[0], batch[1]

    def train_dataloader(self):
        return DataLoader(self.datasets[0], 500 // EPOCH_LENGTH, shuffle=True)

    def val_dataloader(self):
        return [DataLoader(self.datasets[1], 30)]


def create_classifier(fault=None):
    module_type = {"clipping": ClippingClassifier, "hook": AveragingClassifier}
    return module_type.get(fault, Classifier)(fault), Points()


def create_classifier_with_loader():
    (points := Points()).setup("fit")
    return Classifier(), points.train_dataloader()


class Forecaster(lightning.LightningModule):
    def __init__(self, horizon):
        super().__init__()
        self.layer = nn.Linear(14, horizon)

    def forward(self, past):
        return self.layer(past)

    def training_step(self, batch):
        return mask_loss(nn.L1Loss(reduction="none"))(self(batch[0]), batch[1])


def create_forecaster(history):
    return Forecaster(history.horizon), history.create_windows(14)
