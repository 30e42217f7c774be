using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Threading;
using UnityEngine;
using static Localemix.Tests.Program;

namespace Localemix.Tests {

  // Player 1 listens at the origin, and player 2 plays a tone 3 m along Unity's +x.
  internal sealed class ClusterTests {
    private const int BlockFrameCount = 480;
    private const double AudibleEnergy = 1e-3;  // Of one channel in one block.

    private readonly TokenSigner signer;
    private readonly TokenOptions options;
    private readonly PlayerState speakerState =
        new PlayerState { PlayerId = 2, Position = new Vector3(3, 0, 0), IsRecorded = true };
    private readonly string speakerToken;
    private readonly VoiceClient speaker;
    private readonly VoiceClient listener;
    private readonly List<VoiceEvent> events = new List<VoiceEvent>();  // Of both players.
    private readonly float[] microphone = new float[1 + BlockFrameCount];
    private readonly float[] output = new float[2 * BlockFrameCount];
    private readonly double[] energies = new double[2];
    private readonly Stopwatch clock = Stopwatch.StartNew();
    private long frameCount;
    private Vector3 listenerForward = new Vector3(0, 0, 1);
    private uint teleportId;

    public ClusterTests(string keyFile, string address) {
      signer = new TokenSigner(File.ReadAllText(keyFile));
      options = new TokenOptions { BootstrapAddresses = new[] { address } };
      speakerToken = signer.MintToken(speakerState, options);
      speaker =
          new VoiceClient(new VoiceConfig { Token = speakerToken, TransmitMode = TransmitMode.On });
      listener = new VoiceClient(new VoiceConfig {
        Token = signer.MintToken(new PlayerState { PlayerId = 1, MaxEarOffset = 6 }, options)
      });
      WaitUntil(() => energies[1] > AudibleEnergy && energies[1] > 2 * energies[0],
                "the tone on the right");
    }

    public void TestConversation() {
      WaitUntil(
          () => events.Exists(item => item.Type == VoiceEventType.SpeakerLevel &&
                                      item.PlayerId == 2 && item.LevelDb > -30 && item.LevelDb < 0),
          "a level of player 2");
      Expect(events[0].ToString().Contains("state="), "a description of the first event");
      VoiceStatus status = speaker.GetStatus();
      Expect(status.State == ConnectionState.Connected && status.IsTransmitting,
             "a speaking status");

      listenerForward = new Vector3(0, 0, -1);
      WaitUntil(() => energies[0] > AudibleEnergy && energies[0] > 2 * energies[1],
                "the tone on the left after a turn");

      ExpectSwitch("a mute", isOn => listener.SetSpeakerMuted(2, isOn));
      ExpectSwitch("a volume", isOn => listener.SetSpeakerVolume(2, isOn ? 0 : 1));
      ExpectSwitch("a block", isOn => speaker.SetPlayerBlocked(1, isOn));
      ExpectSwitch("push-to-talk",
                   isOn => speaker.SetTransmitMode(isOn ? TransmitMode.Off : TransmitMode.On));
      ExpectSwitch("a teleport", isOn => {
        speakerState.Position = new Vector3(3, 0, isOn ? 500 : 0);
        speaker.ApplyUpdate(signer.SignTeleport(speakerState, speakerToken, ++teleportId));
      });
      ExpectSwitch("a role", isOn => {
        speakerState.BlockedPlayerIds = isOn ? new ulong[] { 9, 1 } : null;
        speaker.ApplyUpdate(signer.SignRole(speakerState));
      });
      ExpectSwitch("a signed mute", isOn => {
        speakerState.IsMuted = isOn;
        speaker.ApplyUpdate(signer.SignRole(speakerState));
      });
      ExpectSwitch("a whisper", isOn => speaker.SetVoiceRange(isOn ? 2 : float.PositiveInfinity));
      ExpectSwitch("a speak mask", isOn => {
        speakerState.SpeakMask = isOn ? 2u : 3u;
        speaker.ApplyUpdate(signer.SignRole(speakerState));
      });
      listener.SetEarOffset(new Vector3(6, 0, 0));
      WaitUntil(() => energies[1] > 1 && energies[1] > 2 * energies[0],
                "the tone on the right of the moved ears");
      listener.SetSpeakerFilter(2, 100);
      WaitUntil(() => energies[1] > AudibleEnergy && energies[1] < 0.3, "a muffled tone");
      Expect(events.Exists(item => item.Type == VoiceEventType.Muted), "an event for the mute");
      Expect(!events.Exists(item => item.Type == VoiceEventType.PositionClamped),
             "no clamped pose");

      listener.SetMicrophoneProcessing(MicrophoneProcessing.All);
      Expect(listener.PushOutput(output, 0, output.Length), "the output to be accepted");
    }

    public void TestChannel() {
      speakerState.Channels = new[] { new ChannelMembership { ChannelId = 5, MaySpeak = true } };
      speaker.ApplyUpdate(signer.SignRole(speakerState));
      listener.ApplyUpdate(signer.SignRole(new PlayerState {
        PlayerId = 1, Channels = new[] { new ChannelMembership { ChannelId = 5, IsStage = true } }
      }));
      ExpectSwitch("a radio key", isOn => speaker.SetVoiceTargets(!isOn, 5));
      var radio = new float[1 + BlockFrameCount];
      WaitUntil(() => {
        listener.PullChannel(5, radio, 1, BlockFrameCount);
        return Array.Exists(radio, sample => sample > 0.05f);
      }, "the tone on the channel");
      Expect(listener.TryGetChannelEvent(out ChannelEvent joined) && joined.IsStage &&
                 joined.ToString().StartsWith("channel_joined channel_id=5"),
             "an event for the membership");
      ExpectError<LocalemixException>("channel_id 0", () => speaker.SetVoiceTargets(true, 0));
    }

    public void TestErrors() {
      ExpectError<LocalemixException>("line 1", () => new TokenSigner("secret"));
      ExpectError<LocalemixException>("token", () => new VoiceClient(new VoiceConfig()));
      ExpectError<LocalemixException>(
          "output_sample_rate 7",
          () => new VoiceClient(new VoiceConfig { Token = speakerToken, OutputSampleRate = 7 }));
      ExpectError<LocalemixException>("bootstrap_addresses",
                                      () => signer.MintToken(speakerState, new TokenOptions()));
      ExpectError<LocalemixException>("volume 5", () => listener.SetSpeakerVolume(2, 5));
      var member = new ChannelMembership { ChannelId = 5 };
      ExpectError<LocalemixException>(
          "channel_id 5 twice",
          () => signer.SignRole(new PlayerState { Channels = new[] { member, member } }));
      ExpectError<LocalemixException>("range 0", () => speaker.SetVoiceRange(0));
      ExpectError<LocalemixException>("cutoff_frequency 5", () => listener.SetSpeakerFilter(2, 5));
      ExpectError<LocalemixException>("signed_update", () => listener.ApplyUpdate(null));
      string otherToken = signer.MintToken(speakerState, options);
      ExpectError<LocalemixException>(
          "another token",
          () => speaker.ApplyUpdate(signer.SignTeleport(speakerState, otherToken, 1)));
      ExpectError<ArgumentOutOfRangeException>("offset 2, count 960",
                                               () => listener.PullMix(output, 2, output.Length));
      ExpectError<ArgumentOutOfRangeException>("count 3", () => listener.PullMix(output, 0, 3));
      Expect(!speaker.PushMicrophone(new[] { float.NaN }, 0, 1), "a NaN to be refused");
    }

    public void TestLifetime() {
      long allocatedBytes = 0;
      for (int round = 0; round < 2; ++round) {  // The first one compiles the calls.
        allocatedBytes = -GC.GetAllocatedBytesForCurrentThread();
        speaker.PushMicrophone(microphone, 1, BlockFrameCount);
        listener.PullMix(output, 0, output.Length);
        listener.SetPose(new Vector3(), new Vector3(), listenerForward, 0);
        listener.TryGetEvent(out VoiceEvent _);
        listener.PullChannel(5, output, 0, BlockFrameCount);
        listener.TryGetChannelEvent(out ChannelEvent channelEvent);
        listener.GetStatus();
        allocatedBytes += GC.GetAllocatedBytesForCurrentThread();
      }
      Expect(allocatedBytes == 0, $"no allocation, but got {allocatedBytes} bytes");

      // Unity's audio thread continues after OnDestroy.
    var audioThread = new Thread(() => {
      while (listener.PushOutput(output, 0, output.Length)) listener.PullMix(output, 0, output.Length);
    });
    audioThread.Start();
    Thread.Sleep(20);
    listener.Dispose();
    audioThread.Join();
    output[0] = 1;
    listener.PullMix(output, 0, output.Length);
    Expect(output[0] == 0, "silence after Dispose");
    ExpectError<ObjectDisposedException>("", () => listener.GetStatus());
  }

  private static void ExpectError<T>(string expectedText, Action action)
      where T : Exception {
    string message = null;
    try {
      action();
    } catch (T error) {
      message = error.Message;
    }
    Expect(message?.Contains(expectedText) == true,
           $"an error with '{expectedText}', but got '{message}'");
  }

  // `silence(true)` stops the tone, and `silence(false)` restores it.
  private void ExpectSwitch(string description, Action<bool> silence) {
    silence(true);
    int silentBlockCount = 0;
    WaitUntil(() => (silentBlockCount =
                         energies[0] < AudibleEnergy / 100 ? silentBlockCount + 1 : 0) == 50,
              "silence after " + description);
    silence(false);
    WaitUntil(() => energies[0] > AudibleEnergy, "the tone after undoing " + description);
  }

  private void WaitUntil(Func<bool> condition, string description) {
    TimeSpan deadline = clock.Elapsed + TimeSpan.FromSeconds(10);
    do {
      Expect(clock.Elapsed < deadline, description);
      RunBlock();
    } while (!condition());
  }

  private void RunBlock() {
    while (clock.Elapsed.TotalSeconds * 48000 < frameCount) Thread.Sleep(1);
    for (int index = 1; index < microphone.Length; ++index)
      microphone[index] = 0.3f * (float)Math.Sin(2 * Math.PI * 500 * frameCount++ / 48000);
    Expect(speaker.PushMicrophone(microphone, 1, BlockFrameCount), "the samples to be accepted");
    speaker.SetPose(speakerState.Position, new Vector3(), new Vector3(), teleportId);
    listener.SetPose(new Vector3(), new Vector3(), listenerForward);
    listener.PullMix(output, 0, output.Length);
    energies[0] = energies[1] = 0;
    for (int index = 0; index < output.Length; ++index)
      energies[index % 2] += output[index] * output[index];
    while (listener.TryGetEvent(out VoiceEvent item) || speaker.TryGetEvent(out item))
      events.Add(item);
  }
}

}  // namespace Localemix.Tests
