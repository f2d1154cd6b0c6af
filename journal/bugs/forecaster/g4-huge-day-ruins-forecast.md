# G4: one huge day ruined the forecast

**Found by:** independent test of the limits.

**How it showed:** A forecast of 6,300 for a demand of 100, with `ship`.

**Cause:** A window's center and scale are means, and no holdout covers the newest rows.

**Fix:** From revision 4, isolated extreme values of a context are replaced, also after a warm start. The
original case now forecasts 99, and a true bulk shipment gives a WAPE of 0.20. Longer changes are followed,
and the gate fails a forecast above four times the earlier peaks. A first version with fixed ratios erased
peaks that a large table's network learns (WAPE 0.46 against 0.07 on a 28-day cycle), so such a table keeps
the ratios that are common in it.

**Test:** `data/test_outliers.py`.

**Cost:** A true rise to over four times the level is ignored for three time steps. Exports have format 4.
