# Contradictions between the documents (C1 to C18)

**Found by** a model-run review of 0.2.0's promises. Each was settled by reading the documents beside the code.

| ID | Subject | Now |
|---|---|---|
| C1 | The nearest 32 or 64 voices | 32 are promised. The mixer spares 64, so that the 32 stay while players move. Their loss beyond the CPU limit is a known issue |
| C2, C3 | Wrong or late frames under saturation | The promise stands, and the breach is a known issue. 0.2.0's fix was for waits that add up over several hops |
| C4 | The end of a kick | After 48 hours, once the used tokens have expired |
| C5 | When `INCOMPLETE` comes | Within 3 s. The rest of an outage follows when the connection returns |
| C6 | "A failover is always admitted" | The code was [fixed](backlogged-failovers.md), and the one remaining refusal is named |
| C7 | "Every packet" is authenticated | Except the refusal of another version, which changes only the reported reason. The protocol says how Hellos are judged |
| C8 | A modified client's range | The promise stands. A withheld update is a [known issue](trust-limits.md) |
| C9 | The default capacity | [400 a thread](cheer-capacity.md) everywhere |
| C10 | Rolling upgrades | The runbook has the steps for a new protocol version |
| C11 | 0.1.0's stored data | Its kicks [stay permanent](version-1-kicks.md). Key files have an upgrade step |
| C12 | Mixers that wait for etcd | They refer joins, and serve nobody |
| C13 | "Join in two round trips" | That is the attachment, not the first mix |
| C14 to C18 | `http://`, site names, restores, the checker's sample, 0.2.0's heading | The wrong text was corrected |
