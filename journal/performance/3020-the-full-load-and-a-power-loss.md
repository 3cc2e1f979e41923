# The full load, and a power loss under it

## Question

[2411](2411-faults-at-a-load-that-is-carried.md) left `steady` at 94.3%, and `mass_rotation` an overload at half the reads. Gateways have kept results since, and revocations cost less.

1. What limits `steady` and `mass_rotation` now, at their full rates and with 1,000,000 watches?
2. Is a confirmed write lost, or a read wrong, when the primary's site loses power under the full load?

One machine carries only a part of this fleet, and cannot drop the unsynced writes of some replicas alone.
