# `kv import` stored control characters for paths and passwords

A model tester found it (known-24). `"logs\new"` and `"p4ss\nW0rd!"` were stored with a line break.

**Cause.** A pattern guessed which `\n`, `\r` and `\t` belonged to paths. No pattern can tell a password from two lines.

**Fix.** Each is an error, except `\n` and `\r` in a value that is only PEM blocks, which has no literal reading. JSON is not exempt: a line break in
its strings would make it invalid.

The parser then read 25 variants of the `.env` sample and 46 of the JSON sample, as editors and other systems save them. 10 were refused with their
line. Every other result was the file's content.

**Cost.** A file with `"one\ntwo"` must be changed to a real line break.

**Test.** `TestControlEscapeIsAcceptedOnlyInPEM`.
