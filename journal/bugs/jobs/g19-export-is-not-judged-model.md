# G19: the gate judged the network, and the export was a blend

**Found by:** independent test of the limits.

**How it showed:** A reported WAPE of 0.0765, and 0.0725 for the export.

**Cause:** The blend with seasonal naive was fitted at export.

**Fix:** Jobs of revision 4 export the network. Judging the blend was tried first: its weight is fitted on the
holdout, and the gate then passed an overfitted model that lost to seasonal naive on the next horizon.

**Test:** `data/test_quality_gate.py::test_metrics_are_those_of_the_export`.

**Cost:** Small tables lose the blend's gain, 5% in that case. Monthly M1 now scores 0.226 at 200,000
parameters; the default job with the blend scored 0.189.
