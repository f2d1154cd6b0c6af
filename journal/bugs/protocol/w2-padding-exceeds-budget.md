# W2: an accepted job could not send its messages

**Found by:** independent test of the protocol.

**How it showed:** A model with 60 small embedding tables never saved version 1. Since 47cc9fb such a job went
on, but only with the leader computing its bundles.

**Cause:** The code was chosen for the parameter count, while a message pads each region to 4,096 values.

**Fix:** The choice counts the padding. A job that no code fits is refused with the ratio.

**Test:** `protocol/test_layout_sweep.py`.

**Cost:** A model with much padding gets more stripes or a smaller prime, and may need more workers.
