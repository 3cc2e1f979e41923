# `CONFIG REWRITE` left Redis unable to start

A model tester found it. With its users in an `include` file, Redis failed at its next start with a duplicate user.

**Cause.** Without an ACL file the engine ran `CONFIG REWRITE`, which copies all users to the main file.

**Fix.** The rotator cannot see an `include`, so it refuses a server without an `aclfile` unless `rewrite_config` is set. The fence saves the users once before the change, which also finds an unwritable file in time.

**Test.** `TestServerSetups/redis/Include`.

**Cost.** A server without an `aclfile` needs the setting after the upgrade. Each rotation saves the users twice.
