# A relay whose trace was late stayed disqualified although the liar was excluded

- **Found by:** reading the code.
- **How it showed:** in the simulation, an honest relay had no duty until the next submission. The manual gives it 10 minutes.
- **Cause:** an exclusion shortened only the probations that had begun. If a parity error excluded the liar before the
  trace's timeout, no later exclusion followed.
- **Fix:** the leader records the time of the last exclusion, and one since the attempt's plan counts too.
- **Test:** `protocol/test_relay_faults.py -k excluded_meanwhile`.
- **Cost:** none.
