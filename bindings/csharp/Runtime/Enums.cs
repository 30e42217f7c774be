// The constants of include/localemix, whose comments describe them.

using System;

namespace Localemix {

  public enum Result { Ok = 0, InvalidArgument = 1, SystemError = 2 }

  public enum Axes { Native = 0, Unity = 1, Unreal = 2, Godot = 3 }

  public enum TransmitMode { VoiceActivity = 0, Off = 1, On = 2 }

  [Flags]
  public enum MicrophoneProcessing : uint { None = 0, Echo = 1, Noise = 2, Gain = 4, All = 7 }

  public enum ConnectionState { Connecting = 0, Connected = 1, Reconnecting = 2, Disconnected = 3 }

  public enum StateReason {
    None = 0,
    Closed = 1,
    Unreachable = 2,
    Unavailable = 3,
    Overloaded = 4,
    TokenExpired = 5,
    Evicted = 6,
    Kicked = 7,
    Banned = 8,
    VersionMismatch = 9,
    InvalidUpdate = 10
  }

  public enum VoiceEventType {
    StateChanged = 0,
    SpeakerLevel = 1,
    SpeakerStopped = 2,
    PositionClamped = 3,
    OverBudget = 4,
    OverBudgetCleared = 5,
    RefusedForLoad = 6,
    Late = 7,
    StalePosition = 8,
    Incomplete = 9,
    Muted = 10,
    Unmuted = 11
  }

  public enum ChannelEventType {
    Joined = 0,
    Left = 1,
    SpeakerStarted = 2,
    SpeakerStopped = 3,
    Incomplete = 4,
    Full = 5
  }

}  // namespace Localemix
