# The whole consortium on separate machines

## Question

One machine is full at a twentieth of `consortium`, so nothing of its size has ever run: not the set-up with 200,000 logins and 1,000,000 watches, and not 73,000 op/s.
Which process is the first limit, and what share is on time through the faults? The smallest cluster that can answer has a machine for each replica, each of the
largest company's gateways (1120: their tunnels fill first), each other company's gateways in each site, and generators for 143,000 op/s.
Runs without a site loss need no standby generators, and runs that look for the limit use a tenth of the keys, which shortens the set-up.
