# Evidence for moderators

**Problem.** A moderator had nothing to judge a report by. Players who are not recorded must cost nothing: they pay one branch for each frame.

| Question | Chosen | Rejected (all reasoned) |
|---|---|---|
| Where frames wait | One queue in the mixer's control, in which each frame links to its speaker's previous one. Expiry and the memory limit both pop its front | In the attachment: it ends with the login, which is when an offender leaves. A ring on each core: a query would need every core |
| A handover | Every mixer keeps what it received, and the controller asks all of them | Passing the minute on: 400 kB for each handover, and nothing after a failover |
| Order | Sequences within a login, and times only between segments | Times alone: two mixers date a frame differently |
| Copies | Equal sequence and payload | The sequence alone: a modified client could send harmless audio under the same one |
| The flag in a token | Such a token holds a teleport and a role, like a checkpoint | A new format of the released full state |
| The flag in the C API | `localemix_role_options`, which starts with its size | The padding of `localemix_player_state`, which released programs may leave uninitialized |
| Pauses | Silent packets, so that offsets are file positions | Empty packets make a decoder conceal |

The control allocates and queues each recorded frame. That cost has not been measured, and matters if most players of a mixer are recorded.
Bearer tokens name only a role, so the requester is a required parameter of a POST, which the audit log already records.

A test with a default libopus encoder lost the first 40 ms after each pause, because the silence resets its energy prediction. The client disables prediction, so the product does not.
