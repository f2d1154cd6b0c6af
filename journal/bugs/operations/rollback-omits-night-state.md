# After the documented rollback, every night exited 2

- **Found by:** an independent test of upgrades.
- **How it showed:** once a night of 0.4.1 had published, 0.4.0 could not read `current`, so it neither trained nor forecast.
- **Cause:** the steps named only the coordinators' data directories.
- **Fix:** the backup and the rollback include the night's state directory and dataset. With those steps, both nights of the tester's script exit 0.
- **Test:** none; the product is unchanged.
- **Cost:** the tables that arrived after the upgrade must be delivered again.
