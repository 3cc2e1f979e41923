# The faults at a load that the cluster carries

## Question

In [2406](2406-faults-at-full-size.md) the replicas' machines were full, so no fault's own cost could be told. Rows, watches, logins, catch-up and the refusal of an excess have changed since.

1. What do those changes give in `steady`, with 10,000 hosts and 1,000,000 watches?
2. At half that load, which faults make requests late, and for how long?
3. How soon does an escrowed secret follow its last approval on four real sites?

The fleet's reaction to a fault grows with the number of hosts, so one machine cannot answer the first two. The cluster is that of 2406, with a new seed.
