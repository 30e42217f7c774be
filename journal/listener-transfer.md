# Moving a listener between engines

Each core has its own jitter buffers, so one frame can be due in different slots on two cores. `StopMixing` and `StartMixing`
cut the frames in progress and restart the mix phase. Under one fencing token the client does not realign that.

- **Chosen:** a speaker whom no other listener of the target hears takes the source's due slots, if need be by undoing releases.
  The listener then keeps its window, and `ListenerTransferTest` finds every delay unchanged.
- With another listener on the target, the due slots stay, and the next mix may overlap the last. We first bounded that overlap to
  one frame. That lost frames in 4 of 24 crowd seeds, because buffers differ by more after a fault.
- Undoing a release at first left the frame's due slot set. A second import took the frame for released, and crashed.
- Engines suggested their due slots to each other through `SharedStream` (629d7e6). We guessed that a click in `VolumeTest` was such
  a conflict. It was an unmuted speaker whom no listener of that core had needed decoded. In six simulated crowd seeds with faults and
  migrations, the suggestion changed the mean glitches from 8.3 to 8.2 a minute, which is noise, so it was removed.
