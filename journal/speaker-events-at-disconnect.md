# A final disconnect left speakers' events open (client-7)

**Found by** a model-run tester: an evicted listener got neither `SPEAKER_STOPPED` nor `OVER_BUDGET_CLEARED`.

**Cause.** Both came only from a timer, and a disconnected client runs none.

**Fix.** `MixReceiver::FlushNotices` ends all speakers' events, before the final `STATE_CHANGED`.

**Test.** `SoundTest.FinalDisconnectEndsSpeakerEvents`.
