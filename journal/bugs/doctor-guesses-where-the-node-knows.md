# The doctor passes faults, and names wrong causes

**Found by** the testers "user", "operators" and "money", all models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A gateway's key ran as a follower, and passed | Registration was checked by role | It is checked by key |
| Stopped withdrawals passed | The bridge was never read | A line `withdrawals` |
| An edited file passed before any restart | Only the file was read | The status has a keyed hash of the running settings |
| A debtor was told of a thief | One cause of leaving was known | It goes by the tab and the last order |
| "0 gateways up" at the schedule's end | The margin counts only fit gateways | It says that the chain waits for the ledger |
| Another genesis file was blamed on the firewall | The ledger's client dropped the refusal | It passes that on |
| "Wait" for a dead admission service | One step served every reason | The step follows the node's reason |
| "Nothing is wrong" with no gateway to spare | Nothing tied it to the alerts | The last line names critical alerts |

**Options that lost.** Making each critical alert a fault would fail the doctor for an hour after any order, and upgrades wait for it. Reading `/metrics` needs the machine to be a monitor.
Serving the settings themselves would show them to the public.

**Limits.** The hash leaves paths out, and replicas give none. A fall of the stake is known only to the process that saw it.

**Tests.** `crates/tidewater/src/operator/doctor/tests.rs`, which fails for a critical alert in `deploy/alerts.yml` that it does not know. It gives the doctor made-up answers, and runs no Prometheus.
`the_doctor_passes_on_the_running_nodes_settings_and_the_replicas_refusal` runs real nodes.
