using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Localemix {

  /// <summary>See localemix_channel_membership.</summary>
  public struct ChannelMembership {
    public ulong ChannelId;
    public bool MaySpeak;
    public bool IsStage;
  }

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
    /// <summary>Heard only by listeners whose HearMask shares a bit with it.</summary>
    public uint SpeakMask = 1;
    public uint HearMask = 1;
    /// <summary>The voice has its full volume within it. 0 selects the world's.</summary>
    public float ReferenceDistance;
    /// <summary>Limits VoiceClient.SetEarOffset.</summary>
    public float MaxEarOffset;
    /// <summary>At most 8.</summary>
    public ChannelMembership[] Channels;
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
        NativeRoleOptions role = MakeRoleOptions(state, arrays);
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
      using (var arrays = new PinnedArrays()) {
        NativeRoleOptions role = MakeRoleOptions(state, arrays);
        return SignState(state, (ref NativePlayerState native, byte[] text, UIntPtr capacity) =>
                                    NativeMethods.localemix_sign_role(handle, ref native, ref role,
                                                                      text, capacity));
      }
    }

    private static NativeChannelMembership ConvertMembership(ChannelMembership membership) {
      return new NativeChannelMembership {
        Size = (uint)Marshal.SizeOf<NativeChannelMembership>(),
        ChannelId = membership.ChannelId,
        MaySpeak = Convert.ToByte(membership.MaySpeak),
        IsStage = Convert.ToByte(membership.IsStage),
      };
    }

    private static NativeRoleOptions MakeRoleOptions(PlayerState state, PinnedArrays arrays) {
      ChannelMembership[] channels = state.Channels ?? new ChannelMembership[0];
      return new NativeRoleOptions {
        Size = (uint)Marshal.SizeOf<NativeRoleOptions>(),
        IsRecorded = Convert.ToByte(state.IsRecorded),
        HasMasks = 1,
        SpeakMask = state.SpeakMask,
        HearMask = state.HearMask,
        ReferenceDistance = state.ReferenceDistance,
        MaxEarOffset = state.MaxEarOffset,
        Channels = arrays.Pin(Array.ConvertAll(channels, ConvertMembership)),
        ChannelCount = (UIntPtr)channels.Length,
      };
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
