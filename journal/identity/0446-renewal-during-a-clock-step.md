# A workload that renewed while the clocks were ahead was denied afterward

**Found by** a model tester (fixes8-2). After the correction its only certificate was not yet valid, and the issuer renewed only a valid one.

**Cause.** A renewal discards the previous credential, and nothing replaced a certificate from the future.

**Fix.** For a renewal only, the issuer verifies such a certificate as of the start of its validity. Revocations apply as before. A client whose certificate is refused and lies in the future by its own clock renews
and repeats the request, as a login does. Renewing before any refusal was rejected: a client with a slow clock would then need its issuer for every command.

**Cost.** The holder of a certificate from the future can use it earlier. A write without a key check, such as a delete, fails once if it is the session's first refused request.

**Test.** `TestO8CertificateFromBeforeClockCorrectionIsRenewedAtItsRefusal`, which fails without the fix. The tester's script passes.
