# The linker wrote a program that cannot load (build-1)

- **Found by** a model-run tester: `make test` failed in a fresh clone of 7c3373c and ran no unit test.
- **Symptom.** The sanitizer build of `sound_test` exited with "cannot apply additional memory protection after relocation".
- **Cause,** from the tester's `readelf` output. mold 1.10.1 put `.tbss`, and so the start of `GNU_RELRO`, one byte before the
  writable segment. When that segment starts on a page boundary, the byte is in an unmapped page. Any edit can cause that layout.
- **Fix.** Every preset links with lld. The tester's objects also loaded when linked with GNU ld.
