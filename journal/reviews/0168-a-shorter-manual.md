# A shorter manual

## Problem

The README and `docs/` had 38,500 words at v0.1.0, and 40,900 after a dozen changes had each edited their own pages. Some pages still described the first
request path: the threat model allowed a ticket two uses, and the Go client's page listed timeouts that no longer exist. The threat model also said that revoking a certificate misses its renewals.

## Options

| Option | Verdict |
|---|---|
| Shorten every sentence | Not tried. The prose was already terse |
| Remove the contributors' pages | Rejected. They hold the methods and limits of the measurements |
| Keep each fact in one place | Chosen |

| Text | Its one place |
|---|---|
| Flags | `--help`; the pages keep those that select a method or need a warning |
| Fields of workloads and reports, kinds of violation, tables of the state, a mutant's expected violation | Their definitions in the code |
| Tuning constants | The code |
| Limits | `limits.md`, where a test compares them with the constants |
| The restore's commands | The runbook, which a test runs |
| Recovery from defects of v0.1.0 | The changelog's upgrade steps |

That leaves 34,600 words by `wc -w`, which also counts the bars of tables. Part of the gain is therefore from tables that became lists.

## Checks

The README's first screen ran in a fresh clone, with a warm module cache. The runbook's set-up ran from a release archive for seven companies on loopback, with a shell function in
place of `systemctl`. Neither needed a correction. The preparation of a host and the systemd units were not run.

The runbook described only a rolling upgrade, which does not work across a change of the wire protocol. It now points to the changelog first.
