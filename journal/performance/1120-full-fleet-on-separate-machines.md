# The full local fleet on separate machines

## Question

One 32-core machine is full at a fifth of `consortium-local`, and there most CPU time goes to wake-ups that a higher load would share. So it cannot show whether the servers carry the whole fleet:
what do a replica, the largest company's gateway and its issuer use at 33,000 op/s, and which of them is the limit? The smallest cluster that answers it has one machine per company and site, and enough generators: 27 machines with 178 cores.
