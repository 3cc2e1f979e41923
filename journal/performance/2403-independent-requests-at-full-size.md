# Independent requests at full size

## Question

Does the new request path carry the steady load of `consortium` (10,000 hosts, 1,000,000 watches, 73,000 op/s on four sites), where v0.5.0 collapses, and what is its first limit?
One machine cannot answer that: a twentieth of the fleet already fills it while it also builds and tests. The smallest cluster that can has the layout of the baseline
([2400](2400-baseline-at-full-size.md)): a machine per replica, per busy gateway, and eleven for generators.
