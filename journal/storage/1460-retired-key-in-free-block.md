# A full disk left a signing key in a free block

**Found by** a model tester (`diskfix-15`), in the image of an ext4 volume after the key's retirement.

**Cause.** When the mirror met a full disk, the repeated save renamed a second key file over the first. A temporary file whose rename had failed was also unlinked without being overwritten.

**Fix.** `writeCopy` serves saves and repairs. It skips a copy that has the content, and erases a leftover temporary file. An erasure does the latter too, before its own rename.

**Test.** `TestFullDiskFreesNoBlockThatHoldsKey` fails each operation in turn, and checks every file that is unlinked or replaced.

**Cost.** One failed open and one failed lookup per copy that is saved.
