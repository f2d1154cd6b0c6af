"""The PatchTST transformer of GluonTS, unmodified. Needs: pip install 'gluonts[torch]'."""

from gluonts.torch.model.patch_tst import PatchTSTModel

from gradcode.torch import Training, mask_loss


def create_model(history, width=64):
    windows = history.create_windows(inputs=["past", "observed"])
    model = PatchTSTModel(
        prediction_length=history.horizon,
        context_length=windows.context_length,
        patch_len=history.season_length,
        stride=history.season_length,
        padding_patch="end",
        d_model=width,
        nhead=4,
        dim_feedforward=2 * width,
        num_feat_dynamic_real=0,
        dropout=0.1,
        activation="relu",
        norm_first=False,
        num_encoder_layers=2,
        scaling=None,  # The windows are already scaled.
    )
    student_t = model.distr_output
    loss = mask_loss(lambda outputs, targets: student_t.loss(targets, *outputs))
    return Training(
        model, loss, windows, forecast=lambda outputs: student_t.distribution(*outputs).mean
    )
