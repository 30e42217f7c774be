using System;
using System.Runtime.InteropServices;

namespace Localemix {

  /// <summary>See localemix_config.</summary>
  public sealed class VoiceConfig {
    public string Token;
    public Coordinates Coordinates = Coordinates.Unity;
    public int MicrophoneSampleRate = 48000;
    /// <summary>In Unity, AudioSettings.outputSampleRate.</summary>
    public int OutputSampleRate = 48000;
    public TransmitMode TransmitMode;
    /// <summary>For diagnosis: overrides placement.</summary>
    public uint? PreferredSite;
  }

  /// <summary>
  /// One player's connection. localemix.h describes each call. All are thread-safe, and those for
  /// audio, poses, events and the status allocate nothing. Bad input throws LocalemixException.
  /// </summary>
  public sealed class VoiceClient : IDisposable {
    private delegate Result AudioFunction(ClientHandle client, ulong channelId, ref float samples,
                                          UIntPtr count);

    private static readonly AudioFunction PushMicrophoneFunction =
        (ClientHandle client, ulong _, ref float samples, UIntPtr count) =>
            NativeMethods.localemix_push_microphone(client, ref samples, count);
    private static readonly AudioFunction PullMixFunction =
        (ClientHandle client, ulong _, ref float samples, UIntPtr count) =>
            NativeMethods.localemix_pull_mix(client, ref samples, count);
    private static readonly AudioFunction PushOutputFunction =
        (ClientHandle client, ulong _, ref float samples, UIntPtr count) =>
            NativeMethods.localemix_push_output(client, ref samples, count);
    private static readonly AudioFunction PullChannelFunction =
        NativeMethods.localemix_pull_channel;
    private static readonly uint ChannelEventSize = (uint)Marshal.SizeOf<ChannelEvent>();

    private readonly ClientHandle handle;

    /// <summary>Returns at once. Progress arrives as VoiceEventType.StateChanged.</summary>
    public VoiceClient(VoiceConfig config) {
      using (var arrays = new PinnedArrays()) {
        var native = new NativeConfig {
          Token = arrays.Pin(NativeText.Encode(config.Token)),
          Coordinates = config.Coordinates,
          MicrophoneSampleRate = (uint)config.MicrophoneSampleRate,
          OutputSampleRate = (uint)config.OutputSampleRate,
          TransmitMode = config.TransmitMode,
          HasPreferredSite = Convert.ToByte(config.PreferredSite.HasValue),
          PreferredSite = config.PreferredSite.GetValueOrDefault(),
        };
        LocalemixException.ThrowIfFailed(NativeMethods.localemix_connect(ref native, out handle));
      }
    }

    /// <summary>Leaves. Audio callbacks may still be running, and may continue.</summary>
    public void Dispose() {
      handle.Dispose();
    }

    /// <summary>Mono. Returns false if a sample is not finite, or after Dispose.</summary>
    public bool PushMicrophone(float[] samples, int offset, int count) {
      return CallAudioFunction(PushMicrophoneFunction, samples, offset, count, 1);
    }

    /// <summary>
    /// Overwrites count interleaved stereo samples with the mix, or after Dispose with silence.
    /// </summary>
    public void PullMix(float[] samples, int offset, int count) {
      if (!CallAudioFunction(PullMixFunction, samples, offset, count, 2))
        Array.Clear(samples, offset, count);
    }

    /// <summary>
    /// Overwrites count mono samples with a channel's voices, or after Dispose with silence.
    /// </summary>
    public void PullChannel(ulong channelId, float[] samples, int offset, int count) {
      if (!CallAudioFunction(PullChannelFunction, samples, offset, count, 1, channelId))
        Array.Clear(samples, offset, count);
    }

    /// <summary>Submits the game's final stereo output, for echo cancellation.</summary>
    public bool PushOutput(float[] samples, int offset, int count) {
      return CallAudioFunction(PushOutputFunction, samples, offset, count, 2);
    }

    public void SetMicrophoneProcessing(MicrophoneProcessing stages) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_set_microphone_processing(handle, stages));
    }

    public void SetTransmitMode(TransmitMode mode) {
      LocalemixException.ThrowIfFailed(NativeMethods.localemix_set_transmit_mode(handle, mode));
    }

    /// <summary>For a whisper. float.PositiveInfinity restores the world's range.</summary>
    public void SetVoiceRange(float range) {
      LocalemixException.ThrowIfFailed(NativeMethods.localemix_set_voice_range(handle, range));
    }

    /// <summary>Who hears this player: those in range, and the members of channels.</summary>
    public void SetVoiceTargets(bool isProximity, params ulong[] channelIds) {
      LocalemixException.ThrowIfFailed(NativeMethods.localemix_set_voice_targets(
          handle, Convert.ToByte(isProximity), channelIds, (UIntPtr)(channelIds?.Length ?? 0)));
    }

    /// <summary>The camera's position less the pose's, within the signed MaxEarOffset.</summary>
    public void SetEarOffset(WorldVector offset) {
      LocalemixException.ThrowIfFailed(NativeMethods.localemix_set_ear_offset(handle, ref offset));
    }

    /// <summary>
    /// Call in every frame. teleportId is that of the last teleport which the pose reflects. Null
    /// stands for the last one that the game has applied.
    /// </summary>
    public void SetPose(WorldVector position, WorldVector velocity, WorldVector forward,
                        uint? teleportId = null) {
      var pose = new NativePose { Position = position, Velocity = velocity, Forward = forward };
      LocalemixException.ThrowIfFailed(
          teleportId.HasValue
              ? NativeMethods.localemix_set_tagged_pose(handle, ref pose, teleportId.Value)
              : NativeMethods.localemix_set_pose(handle, ref pose));
    }

    public void ApplyUpdate(string signedUpdate) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_apply_update(handle, NativeText.Encode(signedUpdate)));
    }

    public void SetSpeakerVolume(ulong playerId, float volume) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_set_speaker_volume(handle, playerId, volume));
    }

    /// <summary>A low-pass filter, with cutoffFrequency in Hz. 0 removes it.</summary>
    public void SetSpeakerFilter(ulong playerId, float cutoffFrequency) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_set_speaker_filter(handle, playerId, cutoffFrequency));
    }

    public void SetSpeakerMuted(ulong playerId, bool isMuted) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_set_speaker_muted(handle, playerId, Convert.ToByte(isMuted)));
    }

    public void SetPlayerBlocked(ulong playerId, bool isBlocked) {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_set_player_blocked(handle, playerId, Convert.ToByte(isBlocked)));
    }

    public bool TryGetEvent(out VoiceEvent voiceEvent) {
      return NativeMethods.localemix_poll_event(handle, out voiceEvent) != 0;
    }

    public bool TryGetChannelEvent(out ChannelEvent channelEvent) {
      channelEvent = new ChannelEvent { size = ChannelEventSize };
      return NativeMethods.localemix_poll_channel_event(handle, ref channelEvent) != 0;
    }

    public VoiceStatus GetStatus() {
      LocalemixException.ThrowIfFailed(
          NativeMethods.localemix_get_status(handle, out VoiceStatus status));
      return status;
    }

    private bool CallAudioFunction(AudioFunction function, float[] samples, int offset, int count,
                                   int channelCount, ulong channelId = 0) {
      if (offset < 0 || count < 0 || count > samples.Length - offset || count % channelCount != 0) {
        throw new ArgumentOutOfRangeException(
            nameof(count),
            $"offset {offset}, count {count}: expected frames of {channelCount} samples within the array of {samples.Length}");
      }
      if (handle.IsClosed)
        return false;
      try {
        return count == 0 || function(handle, channelId, ref samples[offset],
                                      (UIntPtr)(count / channelCount)) == Result.Ok;
      } catch (ObjectDisposedException) {
        return false;
      }
    }
  }

}  // namespace Localemix
