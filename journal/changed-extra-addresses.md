# Connected clients never learned a changed extra address (client6-1)

A model-run tester changed the other mixers' IPv6 addresses, and killed the holder. The IPv6 clients could not fail over.

**Cause.** The holder compared directories and plans before it translated their addresses, so it saw only changes of a first address.

**Fix.** After each change of the members, it compares the translated ones. `ConnectedClientFailsOverToAChangedExtraAddress` failed before.
The test's first version also changed the first addresses, and so passed without the fix.
