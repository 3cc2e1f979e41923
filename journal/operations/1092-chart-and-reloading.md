# The chart, its volumes, and SIGHUP

## Signing keys in a volume

A founder's data directory holds its only signing keys, and must reach a volume through an image without a shell. An init container that copies them from a
Secret is the usual way. It was rejected: a replica that loses its disk must lose its keys with its votes (C5), and the Secret would give them back.
`heptad volume export | kubectl exec ... import` moves the directory instead, and also serves a restore. It moved 1 GiB in 2.0 s on one machine.
Go's tar reader takes a stream that ends between two entries for complete, so the archive is framed by gzip without compression.

## The provider's socket

The driver's directory belongs to root. Running as root, or giving that directory to the provider's user, would let a compromised provider replace other
providers' sockets. It binds as root, switches user, and keeps the descriptor across reloads.

## Testing without a container runtime

Network namespaces and chroot would run the rendered files unchanged, but need root. The test replaces only the paths that a container mounts and the names that a
Service publishes, so a missing mount or a wrong port still fails. Its proxies honor `publishNotReadyAddresses`.

## SIGHUP

Applying each field in place needs code for each field in six servers. Executing the binary again loses the agent's tokens and cannot go back. Running the
server again within the process covers every field with one loop, and falls back if the new configuration fails. A server can apply a field in place through a
handler, as the issuer does for its login rules.
