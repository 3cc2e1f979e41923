# `rewrite_config` was unsafe on two more Redis set-ups

A model tester found both. Without a configuration file, a restart revived the revoked password. With `--user` on the command line, Redis could not start after a rotation.

**Cause.** The engine ignored the error "running without a config file". And `CONFIG REWRITE` copies every user to the main file, where it duplicates one that is defined elsewhere.

**Fix.** No command shows where a user is defined, so the [option](1391-config-rewrite-with-an-include.md) only moved a guess to the operator. It was never released, and is removed. The rotator refuses a server without an `aclfile` before any change.

**Test.** `TestServerSetups/redis/NoACLFile`.

**Cost.** Such a server is not rotated until its users are in an `aclfile`, which takes a restart of Redis.
