"""Mint a localemix connect token with PyNaCl. docs/tokens.md specifies the format.

Usage: mint_token.py KEY_FILE PLAYER_ID X,Y,Z IP:PORT...
"""

import base64
import hashlib
import ipaddress
import os
import struct
import sys
import time
from pathlib import Path

from nacl.bindings import crypto_aead_xchacha20poly1305_ietf_encrypt as encrypt

LIFETIME_US = 300_000_000
INSTANCE = 0
MAX_SPEED = 10.0


def encode_unsigned(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_unsigned(value >> 7)


def encode_time(unix_us: int) -> bytes:
    return encode_unsigned(2 * unix_us)


def encode_address(text: str) -> bytes:
    host, _, port = text.rpartition(":")
    address = ipaddress.IPv6Address(host[1:-1] if host.startswith("[") else f"::ffff:{host}")
    return address.packed + encode_unsigned(int(port))


def compute_hash(key: bytes, message: bytes) -> bytes:
    return hashlib.blake2b(message, key=key, digest_size=32).digest()


def find_signing_key(key_file_text: str, now: float) -> tuple[int, bytes]:
    """Return the ID and secret of the key that signs at Unix time `now`."""
    rows = [fields for line in key_file_text.splitlines() if (fields := line.split("#")[0].split())]
    if rows[:1] != [["localemix-keys", "1"]]:
        raise ValueError("the key file does not start with 'localemix-keys 1'")
    keys = [
        (int(signs_from), int(key_id), bytes.fromhex(secret))
        for key_id, secret, signs_from, expires_at in rows[1:]
        if int(signs_from) <= now and (expires_at == "never" or now < int(expires_at))
    ]
    if not keys:
        raise ValueError(f"no key of the key file signs at Unix time {now:.0f}")
    return max(keys)[1:]


def mint_token(
    key_file_text: str, player_id: int, position: list[float], addresses: list[str]
) -> str:
    now_us = time.time_ns() // 1000
    key_id, secret = find_signing_key(key_file_text, now_us / 1e6)
    header = b"\x01" + encode_unsigned(key_id)
    session_key, nonce = os.urandom(32), os.urandom(16)

    login_generation = now_us
    identity = encode_unsigned(player_id) + encode_unsigned(login_generation)
    identity += encode_time(now_us) + encode_time(now_us + LIFETIME_US) + session_key
    ticket = header + nonce
    ticket += encrypt(identity, ticket, nonce + bytes(8), compute_hash(secret, b"ticket"))

    state = header + encode_unsigned(player_id) + encode_time(now_us) + encode_unsigned(INSTANCE)
    state += struct.pack("<3f", *position) + encode_time(now_us) + struct.pack("<f", MAX_SPEED)
    state += bytes([0, 0, 0, 0])  # is_performer, is_muted, is_audited, count of blocked players
    state += compute_hash(compute_hash(secret, b"state"), state)[:16]

    token = encode_unsigned(len(ticket)) + ticket + session_key
    token += encode_unsigned(len(state)) + state
    token += encode_unsigned(len(addresses)) + b"".join(map(encode_address, addresses))
    return "lmt1." + base64.urlsafe_b64encode(token).decode().rstrip("=")


def main() -> None:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    key_file, player_id, position, *addresses = sys.argv[1:]
    key_file_text = Path(key_file).read_text(encoding="utf-8-sig")
    coordinates = [float(text) for text in position.split(",")]
    print(mint_token(key_file_text, int(player_id), coordinates, addresses))


if __name__ == "__main__":
    main()
