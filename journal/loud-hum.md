# A steady hum kept the microphone open (client-6)

**Found by** a model-run tester, with a 60 Hz hum at -35 dBFS.

**Cause.** A periodic sound above -38 dBFS was voice at any noise floor, and that rule ignored the 15 s limit for a note.

**Fix.** Applying the limit to that rule is not enough: it counted consecutive periodic frames, so each word would have made the hum
a new note for 15 s. A note must now exceed the lowest power of the last 15 s by 6 dB. The first version used the full band, in
which a fan's rumble can exceed a soft note, so the second used the band above 250 Hz. A model-run tester showed that this dropped
a hummed note of 110 Hz (check-sdk-1). A rise in either band now counts.

**Cost.** None known. A hum still passes for its first 15 to 19 s, in which it cannot be told from singing.

**Tests.** `VoiceActivityTest.RejectsLoudHumWithin20Seconds`, `PassesLowNoteWithoutHarmonics` and `SpeechDoesNotMakeHumANoteAgain`.

**An incomplete fix (check-sdk-7),** found by a model-run tester. A dropout of 40 ms made the hum a note again, and lowered the noise floor.
A level now counts only if it lasts 100 ms, and a periodic frame at that level is background at any floor.
Test: `DropoutsDoNotMakeHumANoteAgain`, which sent 100% before. Two hums that beat 1.5 times a second still pass. They are not steady, and resemble chanted syllables.
The click of each dropout still passes as a possible consonant (check-store2-5), like any other sudden sound.
