# protocol-3: a first attempt tried every worker for a message that fitted in no budget

- **Found by:** CI, in seed 13214 of the forgery search, after the fix of W4 had changed its timing.
- **How it showed:** One slice was missing for 330 simulated seconds, until a colluder sent it. A forced test
  shows the same without the fix of W4: the leader tries 47 of 48 workers.
- **Cause:** The leader's count of ordered bytes lacks wide segments, so it ordered a second message from
  workers that had no room for it. They said so, but it believed no such report in a first attempt. It
  waited for each of them, penalized it and recruited the next, whose result reset the stall timer.
- **Fix:** The leader believes the report of a worker from which it has ordered more than one message. After
  more than `coding.max_colluders` reports for a bundle, it recruits only workers that have sent nothing,
  and without those it computes the bundle itself.
- **Test:** `tests/protocol/test_budgets.py`, `-k "no_further_budget or does_not_excuse"`.
- **Cost:** A worker can refuse a second message without a penalty. It is replaced at once.
