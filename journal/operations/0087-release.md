# Release and installation

| Question | Option | Verdict |
|---|---|---|
| Building archives | A release tool | Rejected: another tool module, for a loop of six lines |
| | `go build`, `tar` and `sha256sum` in the Makefile | Chosen |
| The version | Only what the go command records | Rejected: `-buildvcs=false` in `GOFLAGS` silently makes it `(devel)`, as it did on the test machine |
| | `git describe` in `make release`, and the recorded version otherwise | Chosen: `go install` with a tag reports that tag |
| Checking `go install` | Fetch the published repository | Rejected: it tests an earlier commit, and needs the network |
| | Commit the work tree to a temporary repository, and redirect the module's URL to it | Chosen |

`make check-install` uses an empty module cache, whose proxy is the download directory of the real one. It took 26 s on 32 busy cores.
With an empty build cache it needs about three more minutes of CPU time, because a static, trimmed build shares nothing with the others.

The Linux archive for amd64 is run by that check. The two arm64 archives are only compiled.

The `.proto` files moved under `heptad/v1/` before the release. The path is the key in a process's protobuf registry, and a second
`client.proto` from any library would panic at start ([50-peer-targets.md](../testing/0050-peer-targets.md)).
