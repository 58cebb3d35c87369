# Separate API tokens

**Problem.** One token could read and write on every node. Each sensor's metering software held it,
so one opened pole box could post readings to 400,000 devices, and monitoring could read forecasts.

| Option | Outcome |
|---|---|
| Write tokens derived from the CA key, with hashes in `node.toml` | The operator could recompute any token, but a replacement needs an edit and a restart, and release 0.1 refuses unknown keys, so nothing could be prepared before the upgrade |
| A node creates its own token at its first start | `/etc/meshfl` is read-only under the systemd unit |
| The old token keeps writing until a write token exists | Leaves the leak under default settings |
| **A random `write.token` in the node directory** | Release 0.1 ignores the file, so it can be copied ahead. The node reads it per request |

A write token cannot read. Once a repeated timestamp is a correction, a client with both rights could
search for the load that reproduces an earlier forecast. Signed changes take the read token: the
signature is their authority, and the operator need not keep any node's write token.
