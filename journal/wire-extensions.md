# A wire format that grows without a new version

**Problem.** Each release so far broke the protocol, because a struct was its fields in order and any trailing byte was an error.
Every break forces the games to ship a new client together with the servers.

| Option | Cost for each packet | Why not, or why |
|---|---|---|
| A tag for every field, as in Protocol Buffers | 1 byte for each of about 20 fields of a 96-byte pose packet (counted, not built) | A fifth more bytes on the most frequent packet |
| Ignore trailing bytes, and append fields | None | A rare field then costs a byte for each field before it, and two features cannot be added independently |
| Fixed fields, then index, size and value for each optional one (chosen) | None while absent, 2 bytes when present | |

A control message gains one byte for its size, so that a receiver can skip it. It still counts in the stream's numbering.
Stored formats use the same serializer and keep their strictness: only a struct or variant that declares itself extensible skips anything.

The client's probe in the format of version 1 went with this change. It only served to name the version of servers that are three releases old.
