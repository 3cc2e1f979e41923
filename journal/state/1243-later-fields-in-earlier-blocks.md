# An earlier block is decoded with its release's fields

**Problem** ([800](0800-integer-rules-revision.md)). One generated decoder serves all revisions. A field that v0.3.0 skipped could now fail the decoding or replace
an operation. New fields also raised the computed decoded size, whose limit is a replicated rule.

| Option | Result |
|---|---|
| Generate a decoder per release | Not built. It needs a second set of types, and conversions |
| Delete the later fields from the encoding | Not built. The limit depends on the length, and unknown fields count toward the size |
| **Overwrite their tags with an unused number, and compute the size without them** | Chosen. One table lists the fields |

v0.3.0 decodes at most 1,820 empty puts, and so does revision 2 now. A test counts the fields that v0.3.0 knew, so the table cannot miss a new one.

**What failed.** The first version always copied the encoding. A decoded block retained the copy, and `TestLogResponsesUseBoundedMemory` failed in 4 of 8 runs.
Now only a message with a later field is copied, so a crafted block of an earlier revision can still take twice its size.
