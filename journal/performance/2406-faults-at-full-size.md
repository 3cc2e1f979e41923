# The faults of `consortium` at full size

## Question

The whole run may have 1.8 s of late requests, and it has thirteen faults. None has been applied to the new request path with 10,000 hosts. Which of them lose how much, and in which stage does a write lose its time under load?
The fleet's reaction to a fault grows with the number of hosts, so one machine cannot answer that. The cluster is that of [2403](2403-independent-requests-at-full-size.md), plus machines at site B for the hosts and gateways that replace site A's.
