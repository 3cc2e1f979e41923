# Mutants of the request path

## Problem

Random seeds rarely remove a read's safety margin: with f liars, most checks matter only if the adversary does one exact thing. So each check got a
script that does that thing, and a mutant that shows the script to fail without the check. [verification.md](../../docs/internals/verification.md) lists them.

## Scripts that proved nothing at first

Six of 26 mutants survived the first run, although their scripts passed on the product. A seventh did not compile.

| Mutants | Why the attack failed without the check | Change |
|---|---|---|
| q-1 answers; expired bindings, for reads and for writes | The host's first read had needed only q members, so one connection had no binding or epoch | Every connection is bound first |
| f+1 answers | The stale members had not been asked for the result | A liar always adds results |
| No last change | The host was still connecting when the script moved on | Hosts connect first |
| Earlier member list | The mutant removed a redundant check | See below |

`TestScriptedRelayCompletesRead` is the control for the relay's scripts: with true answers, the same steps complete a read.

## Redundant checks

These follow from reading the code. Only the first was also run as a surviving mutant.

- **`quorum.checkEpoch` compares the member lists.** A host decodes every record under its own list, which `DecodeEpoch` compares, and closes all
  connections when it adopts another. The mutant removes the comparison in `DecodeEpoch`.
- **`adoptMembers` ends the frames of reads.** It then closes every connection, which fails every request, so each frame would end in the same call. The loop only saves
  retry budget. Frames of writes outlive their connections, and their loop is a mutant.
- **`checkAnswer` requires some unexpired binding.** `hasKey` checks the expiry of the key that it finds, so the first check only names the cause. The mutant removes both.
- **`ticketed` after a reconnect.** An answer under the old key cannot verify under the new one, so no wrong answer depends on it. Without it the host
  dereferences a closed connection, which the mutant shows as a panic.
- **Admission of each write of a frame** protects only the queue, because execution admits each write again. Its script checks both.

The checks that the old client had in its receiver, relay and member list code are now those for bindings, MACs and member lists above.
