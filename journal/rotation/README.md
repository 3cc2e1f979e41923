# Journal: Rotation

Replacing database passwords. [The main index](../README.md) lists the key decisions.

| Entry | Subject |
|---|---|
| [1080-fencing-a-paused-rotator](1080-fencing-a-paused-rotator.md) | Making the late statement of a paused rotator harmless |
| [1081-telling-vault-clients](1081-telling-vault-clients.md) | Telling Vault's clients of a change |
| [1271-tokens-grants-and-administrators](1271-tokens-grants-and-administrators.md) | Fencing tokens, key grants and the order of rotations |
