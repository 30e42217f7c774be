# Logins mistaken for one another (audibility-10, audibility-11)

A model-run tester found both on real processes.

## audibility-10: a kick silenced the player's next login

**Symptom.** With the controllers' clocks 5 s ahead, the login after a kick was inaudible for 4.8 s, without a notice.

**Cause.** The listener's mixer also enforces sanctions, because the speaker's may have an old map. It took every frame captured
before `kicked_at` + 800 ms for the kicked login's, and so compared a controller's clock with its own.

**Fix.** A frame carries its ticket's `issued_at`, and `FrameReceiver::IsSanctioned` applies the same rule as admission.

**Cost.** 8 bytes for each frame between mixers.

**Test.** `LoginIdentityTest.KickByAControllerWithAFastClockSparesTheNextLogin`. Its first version logged in at the instant of the
commit, before any mixer knew of the kick. That token then counts as used before the kick, and is refused.

## audibility-11: a stream ID collision silenced a second login

**Symptom.** One in 65,536 second logins was inaudible for up to 75 s.

**Cause.** The stream ID was a 16-bit hash of the login, and sequences restart at 0, so jitter buffers discarded the frames.

**Fix.** `StreamId` has 32 bits. It is still a hash: one in 4 billion logins within 75 s of the same player's speech collides.
The whole login would add 16 bytes to each frame, watermark run and resume cursor.

**Cost.** 2 bytes in each of those. The client's copy of a resume point has 512 bytes, so it holds fewer voices. The copy that goes
directly to the successor has no limit.

**Test.** `LoginIdentityTest.LoginsWhoseStreamIdsShare16BitsAreBothHeard`.
