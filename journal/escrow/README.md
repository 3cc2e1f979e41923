# Escrow

Secrets that no company can read alone.

| Entry | Subject |
|---|---|
| [2720-design-and-review](2720-design-and-review.md) | The design, its review on paper, the options not taken, and the latency of a release |
| [2721-a-backlog-could-withhold-shares](2721-a-backlog-could-withhold-shares.md) | A backlog of changes could withhold every share |
| [2780-test-as-user-and-operator](2780-test-as-user-and-operator.md) | What a test of the real programs found: a new root after the decision, lost shares without an alert, and the idle poll |
