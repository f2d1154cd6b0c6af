# C1: export deleted every other file of its directory

- **Found by:** independent test of the clients.
- **How it showed:** forecasts, tables and a whole run beside a `provenance.json` were gone, with
  exit 0.
- **Cause:** any `provenance.json` marked the whole directory as replaceable.
- **Fix:** the provenance lists the export's files. Only those are deleted; the others move back
  after the atomic exchange. A foreign provenance or a name conflict exits 2. The other deletions in
  `client/` and `cli/` were read and touch only gradcode's own names.
- **Test:** the first four tests of `tests/cli/test_user_files.py`.
- **Cost:** A field in `provenance.json`. A crash between the exchange and the moves leaves the
  other files in `MODEL.swap-*`.
