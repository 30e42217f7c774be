# Token and handshake format

## Problem

Each probe carries a ticket, and a client probes every site, so a ticket must be small and need no
state on the mixer. A backend must be able to mint one in any language.

## Options

| Option | Ticket size | Verdict |
|---|---|---|
| One sealed token with identity, position, roles and blocks | 40 to 360 bytes more (computed) | A teleport would need a new ticket, and the client could not read its own state |
| A synthetic IV that doubles as the tag | 68 bytes (computed) | Not one call in libsodium or PyNaCl |
| XChaCha20-Poly1305 with a full 24-byte nonce | 92 bytes (computed) | 128 random bits suffice |
| **The same with a 16-byte nonce, and a separate signed state** | 84 bytes (the test vector) | Chosen |

States carry a MAC, not a signature, because mixers sign them again at the current position and so
need the secret anyway. The price is that a compromised mixer can mint tokens.

The smallest Hello is larger than the largest HelloReply, so probes need no padding against
amplification. `HandshakeTest` holds that inequality.

The vectors in `docs/protocol.md` come from the C++ code. Its four packets were also decrypted once
with PyNaCl, using the keys and nonces as that page specifies them.
