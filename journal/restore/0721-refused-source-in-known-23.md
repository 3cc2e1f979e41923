# No bug: `approve` refused the source of `known-23`

The script failed its set-up once on a loaded machine. In that run all four survivors had decided block 55. Two had locked the abandoned blocks up to 62 in view 0, and two the saved write as block 56 in view 2.
The script follows the earlier manual and picks the highest decided number, so the tie gave it a stale export. The refusal prevented the loss of that write.

**The way forward works.** A copy of the script forced the stale source, and then did what the error says: it planned with the refusing disk's export too. In 3 of 3 runs on seven real companies, all approved and the saved write was restored.
The unedited script passed 12 of 12 runs.

**It always exists.** A disk refuses only a source that it outranks, and `plan` selects between two files by that same rule. If the disk cannot be exported, a survivor's `export --sequence` has no locked blocks, so no disk refuses it. The manual now says so.

**Test.** The case `locked` of `TestRestorePrefersLaterViewToLongerLock` has this tie.
