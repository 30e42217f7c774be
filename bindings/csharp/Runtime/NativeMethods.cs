// The declarations of include/localemix. tests/csharp compares them with those headers.

using System;
using System.Runtime.InteropServices;

namespace Localemix {

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativeConfig {
    public IntPtr Token;
    public Coordinates Coordinates;
    public uint MicrophoneSampleRate;
    public uint OutputSampleRate;
    public TransmitMode TransmitMode;
    public byte HasPreferredSite;
    public uint PreferredSite;
  }

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativePose {
    public WorldVector Position;
    public WorldVector Velocity;
    public WorldVector Forward;
  }

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativePlayerState {
    public ulong PlayerId;
    public uint Instance;
    public Coordinates Coordinates;
    public WorldVector Position;
    public float MaxSpeed;
    public byte IsPerformer;
    public byte IsMuted;
    public IntPtr BlockedPlayerIds;
    public UIntPtr BlockedPlayerCount;
  }

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativeChannelMembership {
    public uint Size;
    public ulong ChannelId;
    public byte MaySpeak;
    public byte IsStage;
  }

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativeRoleOptions {
    public uint Size;
    public byte IsRecorded;
    public byte HasMasks;
    public uint SpeakMask;
    public uint HearMask;
    public float ReferenceDistance;
    public float MaxEarOffset;
    public IntPtr Channels;
    public UIntPtr ChannelCount;
  }

  [StructLayout(LayoutKind.Sequential)]
  internal struct NativeTokenOptions {
    public IntPtr BootstrapAddresses;
    public UIntPtr BootstrapAddressCount;
    public uint LifetimeSeconds;
    public ulong LoginGeneration;
  }

  // A SafeHandle frees its object only after the calls of other threads have returned.
  internal sealed class ClientHandle : SafeHandle {
    public ClientHandle() : base(IntPtr.Zero, true) {}

    public override bool IsInvalid => handle == IntPtr.Zero;

    protected override bool ReleaseHandle() {
      NativeMethods.localemix_disconnect(handle);
      return true;
    }
  }

  internal sealed class SignerHandle : SafeHandle {
    public SignerHandle() : base(IntPtr.Zero, true) {}

    public override bool IsInvalid => handle == IntPtr.Zero;

    protected override bool ReleaseHandle() {
      NativeMethods.localemix_destroy_signer(handle);
      return true;
    }
  }

  // The library is 64-bit, where the default calling convention is that of C.
  internal static class NativeMethods {
    public const int MaxTokenSize = 2048;
    private const string Library = "localemix";

    [DllImport(Library)]
    public static extern IntPtr localemix_get_last_error();

    [DllImport(Library)]
    public static extern Result localemix_connect(ref NativeConfig config, out ClientHandle client);
    [DllImport(Library)]
    public static extern void localemix_disconnect(IntPtr client);
    [DllImport(Library)]
    public static extern Result localemix_push_microphone(ClientHandle client, ref float samples,
                                                          UIntPtr sampleCount);
    [DllImport(Library)]
    public static extern Result localemix_pull_mix(ClientHandle client, ref float samples,
                                                   UIntPtr frameCount);
    [DllImport(Library)]
    public static extern Result localemix_push_output(ClientHandle client, ref float samples,
                                                      UIntPtr frameCount);
    [DllImport(Library)]
    public static extern Result localemix_set_microphone_processing(ClientHandle client,
                                                                    MicrophoneProcessing stages);
    [DllImport(Library)]
    public static extern Result localemix_set_transmit_mode(ClientHandle client, TransmitMode mode);
    [DllImport(Library)]
    public static extern Result localemix_set_voice_range(ClientHandle client, float range);
    [DllImport(Library)]
    public static extern Result localemix_set_voice_targets(ClientHandle client, byte isProximity,
                                                            ulong[] channelIds,
                                                            UIntPtr channelCount);
    [DllImport(Library)]
    public static extern Result localemix_pull_channel(ClientHandle client, ulong channelId,
                                                       ref float samples, UIntPtr sampleCount);
    [DllImport(Library)]
    public static extern byte localemix_poll_channel_event(ClientHandle client,
                                                           ref ChannelEvent channelEvent);
    [DllImport(Library)]
    public static extern IntPtr localemix_format_channel_event(ref ChannelEvent channelEvent);
    [DllImport(Library)]
    public static extern Result localemix_set_ear_offset(ClientHandle client,
                                                         ref WorldVector offset);
    [DllImport(Library)]
    public static extern Result localemix_set_tagged_pose(ClientHandle client, ref NativePose pose,
                                                          uint teleportId);
    [DllImport(Library)]
    public static extern Result localemix_set_pose(ClientHandle client, ref NativePose pose);
    [DllImport(Library)]
    public static extern Result localemix_apply_update(ClientHandle client, byte[] signedUpdate);
    [DllImport(Library)]
    public static extern Result localemix_set_speaker_volume(ClientHandle client, ulong playerId,
                                                             float volume);
    [DllImport(Library)]
    public static extern Result localemix_set_speaker_filter(ClientHandle client, ulong playerId,
                                                             float cutoffFrequency);
    [DllImport(Library)]
    public static extern Result localemix_set_speaker_muted(ClientHandle client, ulong playerId,
                                                            byte isMuted);
    [DllImport(Library)]
    public static extern Result localemix_set_player_blocked(ClientHandle client, ulong playerId,
                                                             byte isBlocked);
    [DllImport(Library)]
    public static extern byte localemix_poll_event(ClientHandle client, out VoiceEvent voiceEvent);
    [DllImport(Library)]
    public static extern IntPtr localemix_format_event(ref VoiceEvent voiceEvent);
    [DllImport(Library)]
    public static extern Result localemix_get_status(ClientHandle client, out VoiceStatus status);

    [DllImport(Library)]
    public static extern Result localemix_create_signer(byte[] keyFileText,
                                                        out SignerHandle signer);
    [DllImport(Library)]
    public static extern void localemix_destroy_signer(IntPtr signer);
    [DllImport(Library)]
    public static extern Result localemix_mint_role_token(SignerHandle signer,
                                                          ref NativePlayerState state,
                                                          ref NativeRoleOptions role,
                                                          ref NativeTokenOptions options,
                                                          [Out] byte[] text, UIntPtr textCapacity);
    [DllImport(Library)]
    public static extern Result localemix_sign_teleport(SignerHandle signer,
                                                        ref NativePlayerState state, byte[] token,
                                                        uint teleportId, [Out] byte[] text,
                                                        UIntPtr textCapacity);
    [DllImport(Library)]
    public static extern Result localemix_sign_role(SignerHandle signer,
                                                    ref NativePlayerState state,
                                                    ref NativeRoleOptions role, [Out] byte[] text,
                                                    UIntPtr textCapacity);
  }

}  // namespace Localemix
