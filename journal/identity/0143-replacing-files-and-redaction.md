# Replacing a credential file, and redaction

## Owners and links

A renewal by root renamed a new file over the old one, which changed its owner and replaced a symbolic link.

| Option | Verdict |
|---|---|
| Every atomic write keeps the owner | Rejected. Whoever creates a file at a predictable path first would receive the token that root writes there |
| Follow any link | Rejected. A workload could point its credential at any file of root's |
| `ReplaceFile`, for new versions of a file only; another user's link is followed only to that user's file | Chosen |

The owner is read and the file renamed through one open directory, so swapping a path component in between has no effect.

## Redaction

`Credential` had a `Format` method, which `encoding/json`, and so slog's JSON handler, never calls.

| Option | Verdict |
|---|---|
| `slog.LogValuer` | Not enough. It is not applied inside a slice, map or struct |
| A named type for `Secret.Value` | Rejected. It would change what `%s` prints for a value that the program asks for |
| `fmt.Formatter` and `encoding.TextMarshaler` on each type | Chosen. The placeholder is a JSON string, so a program that stored a `Secret` this way fails when it decodes it |

The test builds each type from two secrets and requires equal output in every encoding, which needs no list of ways to spell a key. All 19
values failed before. `fmt` calls no method on an unexported field, so a program's own struct can still print a `Credential` that it holds that way.
