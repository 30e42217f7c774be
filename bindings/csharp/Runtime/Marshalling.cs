using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace Localemix {

  /// <summary>The message names the field and its value.</summary>
  public sealed class LocalemixException : Exception {
    private LocalemixException(Result result, string message) : base(message) {
      Result = result;
    }

    public Result Result { get; }

    internal static void ThrowIfFailed(Result result) {
      if (result == Result.Ok)
        return;
      throw new LocalemixException(result,
                                   NativeText.Decode(NativeMethods.localemix_get_last_error()));
    }
  }

  // Null-terminated UTF-8. The attribute that marshals it is not in .NET Standard 2.0.
  internal static class NativeText {
    // Passes null on, so that the library names the argument.
    public static byte[] Encode(string text) {
      return text == null ? null : Encoding.UTF8.GetBytes(text + "\0");
    }

    public static string Decode(IntPtr text) {
      int length = 0;
      while (Marshal.ReadByte(text, length) != 0) ++length;
      var bytes = new byte[length];
      Marshal.Copy(text, bytes, 0, length);
      return Encoding.UTF8.GetString(bytes);
    }
  }

  // Pins the arrays that a struct points to, for one call.
  internal sealed class PinnedArrays : IDisposable {
    private readonly List<GCHandle> handles = new List<GCHandle>();

    public IntPtr Pin(Array array) {
      if (array == null)
        return IntPtr.Zero;
      GCHandle handle = GCHandle.Alloc(array, GCHandleType.Pinned);
      handles.Add(handle);
      return handle.AddrOfPinnedObject();
    }

    public void Dispose() {
      foreach (GCHandle handle in handles) handle.Free();
    }
  }

}  // namespace Localemix
