# Ambiguous imports

A review found four files that imported with exit status 0 and a changed value. The earlier check, 71 generated variants, had varied how a
file is saved, but not the dialect in which it is written. `.env` has no specification.

| Input | Options | Choice |
|---|---|---|
| ``A=`s3cret #1` `` | Read backticks as quotes; keep them; refuse | Refuse: in sh they run a command. Likewise `$'...'`, `'it''s'`, and a `#` between quotes inside an unquoted value |
| `A="C:\temp\new"` | Drop escapes; refuse every `\n` and `\t`; refuse what looks like a path | The last. The others break `"line1\nline2"`, the usual way to write a PEM key |
| Base64 over two lines | Join the lines; refuse every `NAME=`; refuse what may be base64 | The last. Empty variables are common, so a name in one case also needs a mixed-case previous value with which it decodes |
| `{"value_base64": "aHVudGVyMg=="}` | Refuse; decode | Decode. The import had shared the agent's rule, which keeps a wrapper that is not canonical so that objects round-trip |

None of 15,000 random secrets wrapped at 60, 64 or 76 columns is accepted. The path rule is a heuristic: `"logs\new"` has no drive, dot prefix
or extension, and is still read with a line break.

The variants ran again: 25 of `.env`, 46 of JSON, 50 of a transaction, 10 of a Vault token and 11 of a CA file. None was misread. One message
named two possible causes, and now names one. Reading `kv txn` had found that a second `"cas"` silently replaced the first.

## Memory

The first guess was the parser's copies. The larger cause was the collector: `kv` commands run at `GOGC=800` to start quickly. A file of
1 MiB or more now selects 50, and two copies are gone; the two changes were not measured apart. Peak resident memory in three alternating dry runs,
with four replicas on a shared 32-core machine at load average 26:

| File | Before | After | Wall time before | After |
|---|---|---|---|---|
| 300,000 values of 64 bytes, 23 MB | 433 to 435 MiB | 109 to 123 MiB | 1.6 to 3.5 s | 1.7 to 1.8 s |
| 100 values of 500 kB, 50 MB | 291 to 294 MiB | 182 to 187 MiB | 0.5 to 0.6 s | 0.5 to 0.7 s |

One real import of each fell from 494 to 124 MiB and from 436 to 238 MiB, and took 5.5 s for 4.1 s and 2.6 s for 1.1 s. CPU time rose by 11% and 24%;
the rest was not separated from the machine's load. Streaming would need less, but standard input could then not be validated before the first write.

## Vault's 404

Confirmed: a proxy's 404 for one version was taken for a deletion, with exit status 0. A 404 now counts only if its body or the key's metadata shows a deletion.
