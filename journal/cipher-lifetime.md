# A disconnect during exit aborted the game (client2-3)

**Found by** a model-run tester, with an unoptimized library and a global object that disconnects in its destructor.

**Cause.** The default cipher was a function's static object. It was constructed at the first connect, so it was destroyed before the
game's globals, and the next packet called a pure virtual function.

**Fix.** It is never destroyed. The client's code has no other static object with a destructor.

**Test.** `DefaultCipherDeathTest`. Without the fix it failed at `-O0`, and passed in the release build, whose optimizer hides the defect.
