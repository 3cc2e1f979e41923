# After a restore, a Vault import changed version numbers

A model tester found it (connectors-12). A new key got 16-digit versions, and the next import skipped it.

**Cause.** A put numbers from the restore's floor, which a new key's base version ignored.

**Fix.** Under rules revision 2, a key's first version raises its base version to the floor. For a key that was imported before the restore, the
import takes Vault's number from the `import_id` (330), so it continues across the gap.

**Cost.** Versions that follow such a gap keep their high numbers through the agent.

**Test.** The first assertion of `TestVersionAfterRestoreFits32Bits`, which precedes its expected failure.
