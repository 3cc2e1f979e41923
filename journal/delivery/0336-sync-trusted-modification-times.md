# `sync` trusted sizes and modification times

A model tester found it (connectors-4). A file that `cp -p` replaced with an older value of the same length stayed, as did mode 0644.

**Cause.** The inspection compared a file only if its size differed or its modification time was recent.

**Fix.** It remembers each file's device, inode and status change time from before its last comparison, and compares the content whenever they differ.
A time within 2 s of the inspection is not remembered, since a later edit could have the same one.

Comparing every file at each inspection would be simpler, but a busy prefix causes many inspections per second.

**Cost.** Each file is read once or twice after it is written.

**Test.** `TestEditThatKeepsSizeAndModificationTimeIsRepaired`, which also renames a parent directory.
