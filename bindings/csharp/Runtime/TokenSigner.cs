using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Localemix {

  /// <summary>What the backend asserts about a player. See localemix_player_state.</summary>
  public sealed class PlayerState {
    public ulong PlayerId;
    public uint Instance;
    public Coordinates Coordinates = Coordinates.Unity;
    public WorldVector Position;
    /// <summary>Units per second. 0 selects 10 m/s.</summary>
    public float MaxSpeed;
    public bool IsPerformer;
    public bool IsMuted;
    public ulong[] BlockedPlayerIds;
    /// <summary>Mixers keep the last 60 s of this player's speech, for moderators.</summary>
    public bool IsRecorded;
  }

  /// <summary>See localemix_token_options.</summary>
  public sealed class TokenOptions {
    public string[] BootstrapAddresses;
    /// <summary>0 selects 300.</summary>
    public uint LifetimeSeconds;
    /// <summary>0 selects the Unix time in microseconds.</summary>
    public ulong LoginGeneration;
  }

  /// <summary>
  /// For the backend: mints tokens and signs updates. token.h describes each call. Thread-safe.
  /// </summary>
  public sealed class TokenSigner : IDisposable {
    private delegate Result SignFunction(ref NativePlayerState state, byte[] text,
                                         UIntPtr textCapacity);

    private readonly SignerHandle handle;

    /// <summary>Takes the content of token.keys, which must never ship with the game.</summary>
    public TokenSigner(string keyFileText) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_create_signer(NativeText.Encode(keyFileText), out handle));
    }

    public void Dispose() {
      handle.Dispose();
    }

    public string MintToken(PlayerState state, TokenOptions options) {
      using (var arrays = new PinnedArrays()) {
        IntPtr[] addresses = Array.ConvertAll(options.BootstrapAddresses ?? new string[0],
                                              address => arrays.Pin(NativeText.Encode(address)));
        var nativeOptions = new NativeTokenOptions {
          BootstrapAddresses = arrays.Pin(addresses),
          BootstrapAddressCount = (UIntPtr)addresses.Length,
          LifetimeSeconds = options.LifetimeSeconds,
          LoginGeneration = options.LoginGeneration,
        };
        NativeRoleOptions role = MakeRoleOptions(state);
        return SignState(
            state, (ref NativePlayerState native, byte[] text, UIntPtr capacity) =>
                       NativeMethods.localemix_mint_role_token(handle, ref native, ref role,
                                                               ref nativeOptions, text, capacity));
      }
    }

    /// <summary>Signs only Instance and Position. teleportId counts from 1.</summary>
    public string SignTeleport(PlayerState state, string token, uint teleportId) {
      byte[] tokenBytes = NativeText.Encode(token);
      return SignState(state, (ref NativePlayerState native, byte[] text, UIntPtr capacity) =>
                                  NativeMethods.localemix_sign_teleport(
                                      handle, ref native, tokenBytes, teleportId, text, capacity));
    }

    /// <summary>Changes everything but Instance and Position.</summary>
    public string SignRole(PlayerState state) {
      NativeRoleOptions role = MakeRoleOptions(state);
      return SignState(state, (ref NativePlayerState native, byte[] text, UIntPtr capacity) =>
                                  NativeMethods.localemix_sign_role(handle, ref native, ref role,
                                                                    text, capacity));
    }

    private static NativeRoleOptions MakeRoleOptions(PlayerState state) {
      return new NativeRoleOptions { Size = (uint)Marshal.SizeOf<NativeRoleOptions>(),
                                     IsRecorded = Convert.ToByte(state.IsRecorded) };
    }

    private string SignState(PlayerState state, SignFunction sign) {
      using (var arrays = new PinnedArrays()) {
        var native = new NativePlayerState {
          PlayerId = state.PlayerId,
          Instance = state.Instance,
          Coordinates = state.Coordinates,
          Position = state.Position,
          MaxSpeed = state.MaxSpeed,
          IsPerformer = Convert.ToByte(state.IsPerformer),
          IsMuted = Convert.ToByte(state.IsMuted),
          BlockedPlayerIds = arrays.Pin(state.BlockedPlayerIds),
          BlockedPlayerCount = (UIntPtr)(state.BlockedPlayerIds?.Length ?? 0),
        };
        var text = new byte[NativeMethods.MaxTokenSize];
        LocalemixException.ThrowIfFailed(sign(ref native, text, (UIntPtr)text.Length));
        return Encoding.UTF8.GetString(text, 0, Array.IndexOf(text, (byte)0));
      }
    }
  }

}  // namespace Localemix
