# One directory per layer

**Problem.** `internal/` had 44 entries, and the import test ordered them one by one.

The proposed tree could not be checked by directory, because three of its groups imported each other:

| Proposed | Cycle | Chosen |
|---|---|---|
| `protocol/wire` | `crypto/signature` imports `wire`, and `protocol/membership` imports `crypto` | `wire` is its own layer. The paths of the `.proto` files in the user docs also stay |
| `crypto/envelope` | It imports `membership` | `protocol/envelope` |
| `base/config` | It imports `membership` and `pki` | `config` is its own layer |

The alternative was the proposed tree with three exceptions in the test. The test now has 14 directories and no exception.

`backup` imports `client` and `issuer`, so it is under `cli/` until its file format is split from its commands. `peers/` became `comparisons/`; its command and make targets keep their documented names.
