# The C# package and macOS

| Question | Decision | Why |
|---|---|---|
| Handles | `SafeHandle` | Unity's audio thread still calls after `OnDestroy`. The last call then frees the client |
| `bool` in structs | A byte | The structs stay blittable. A test counts 0 allocated bytes in the calls of a frame |
| A `MonoBehaviour` | Only as an example in the manual | It could not be tested without Unity |
| The assembly's name | `Localemix.Voice` | `Localemix.dll` and `localemix.dll` are one file on Windows |
| Declarations | Reflection writes C++ assertions about the headers: sizes, offsets, types, signatures and constants | The C++ compiler is the only parser needed. It failed, as it should, while the header still lacked a new parameter |

For macOS, only the clock and the sockets needed a port, and Zig 0.15.2 from conda-forge compiled all 86 sources. Linking needs five dependencies built for macOS,
which was not tried. Debian has no Zig, so the check is a script outside `make test`.
