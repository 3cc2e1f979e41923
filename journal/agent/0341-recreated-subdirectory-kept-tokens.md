# A recreated subdirectory kept its tokens

A model tester found it (connectors-6). After `rm -r DIR && mkdir DIR`, the previous token worked, and the agent wrote the removed identity's key into
the new directory.

**Cause.** A poll removed a workload only if the path did not exist at that instant.

**Fix.** The agent keeps each subdirectory open, and removes the workload when the path names another inode, or has no certificate file for three
polls. A renewal creates no file (333). A symbolic link with a new target is no removal, since a Kubernetes volume publishes each renewal that way.

**Cost.** One descriptor per workload. Swapping in a new directory by a rename ends the tokens.

**Test.** `TestAgent/Healthy/ReplacedDirectory`.
