// These have the layouts of include/localemix. A C `bool` is a byte here, so that every struct is
// blittable and no call allocates.

using System.Runtime.InteropServices;

namespace Localemix {

  /// <summary>In Unity, it converts to and from UnityEngine.Vector3.</summary>
  [StructLayout(LayoutKind.Sequential)]
  public struct WorldVector {
    public float X;
    public float Y;
    public float Z;

    public WorldVector(float x, float y, float z) {
      X = x;
      Y = y;
      Z = z;
    }

#if UNITY_5_3_OR_NEWER
    public static implicit operator WorldVector(UnityEngine.Vector3 vector) {
      return new WorldVector(vector.x, vector.y, vector.z);
    }

    public static implicit operator UnityEngine.Vector3(WorldVector vector) {
      return new UnityEngine.Vector3(vector.X, vector.Y, vector.Z);
    }
#endif
  }

  [StructLayout(LayoutKind.Sequential)]
  public struct Coordinates {
    public Axes Axes;
    /// <summary>0 selects the unit of Axes.</summary>
    public float UnitsPerMetre;

    public static Coordinates Unity => new Coordinates { Axes = Axes.Unity };
  }

  /// <summary>Fields that Type does not use are zero. See localemix_event.</summary>
  [StructLayout(LayoutKind.Sequential)]
  public struct VoiceEvent {
    public VoiceEventType Type;
    public ConnectionState State;
    public StateReason Reason;
    internal byte hasPlayerId;
    internal byte isUnavoidable;
    public ulong PlayerId;
    public float LevelDb;
    public float DelayMs;
    public float DurationMs;
    public float Distance;
    public WorldVector Position;

    public bool HasPlayerId => hasPlayerId != 0;
    public bool IsUnavoidable => isUnavoidable != 0;

    public override string ToString() {
      return NativeText.Decode(NativeMethods.localemix_format_event(ref this));
    }
  }

  /// <summary>Fields that Type does not use are zero. See localemix_channel_event.</summary>
  [StructLayout(LayoutKind.Sequential)]
  public struct ChannelEvent {
    internal uint size;
    public ChannelEventType Type;
    public ulong ChannelId;
    public ulong PlayerId;
    public float DelayMs;
    public float DurationMs;
    internal byte maySpeak;
    internal byte isStage;

    public bool MaySpeak => maySpeak != 0;
    public bool IsStage => isStage != 0;

    public override string ToString() {
      return NativeText.Decode(NativeMethods.localemix_format_channel_event(ref this));
    }
  }

  /// <summary>See localemix_status.</summary>
  [StructLayout(LayoutKind.Sequential)]
  public struct VoiceStatus {
    public ConnectionState State;
    public uint MixerId;
    public uint Site;
    public float RoundTripMs;
    public float PlayoutDelayMs;
    public uint HandoverCount;
    public uint FailoverCount;
    public uint DroppedEventCount;
    public ulong RejectedPacketCount;
    public float MicrophoneLevelDb;
    internal byte isTransmitting;

    public bool IsTransmitting => isTransmitting != 0;
  }

}  // namespace Localemix
