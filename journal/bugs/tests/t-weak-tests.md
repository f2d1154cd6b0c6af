# T: tests that were weaker than they looked

**Found by:** an independent reading of the tests and their history.

| Weakness | Outcome |
| --- | --- |
| The simulation defaulted to four signers and revision 1. | It defaults to the settings that ship. |
| A limit of 32 requests had been raised to 112. | It is 32 again. |
| Fault tests on real processes never had trusted audits, the default. | The short history run and the run with every kind of liar have both values. The others still disable them. |
| The adversary's checker excuses a statement whose leader crashed, or whose parent was never saved. | Unchanged. The first has an expected failure ([X6](../jobs/x6-open-faults.md)), and no leader can recompute the second. |
| The upgrade test accepts exceeded bounds. | Unchanged: a job of 0.1.0 keeps its arithmetic ([W1](../protocol/w1-gradient-exceeds-bound.md)). The upgrade from 0.2.0 accepts none. |
| The optimizer's tolerance grew with each step. | For SGD it is constant again, and tighter than at first. Adam's bfloat16 moments do drift: by 0.16 of a step after 40, against a limit of 0.20. |
| The covariate test averaged three seeds. | Each seed must gain 5% again. |
| The slowest schedule at 4.5 bits was no test. | It is an expected failure ([H8](../protocol/h8-suspected-slowdowns.md)). |
| The README misdescribed the messages, the exclusions and etcd's role, and the guarantees gave two slowdowns. | Corrected. |
