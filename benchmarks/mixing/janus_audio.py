"""Speech for the talkers of the Janus benchmark, and the check of the mixes that they cause."""

from __future__ import annotations

import ctypes
import io
import math
import statistics
import subprocess
import wave
from array import array
from collections.abc import Sequence
from dataclasses import dataclass

SAMPLE_RATE = 48_000
FRAME_SAMPLES = 960
FRAME_SECONDS = FRAME_SAMPLES / SAMPLE_RATE
TALKER_BITRATE = 32_000
# -30 dBFS per talker, so that the sum of 40 talkers stays inside the 16-bit range.
SPEECH_RMS = 1_000
MAX_LAG_FRAMES = 40
ENVELOPE_FRAMES = 5
MIN_ENVELOPE_CORRELATION = 0.6
MIN_SIDE_TO_MID_RATIO = 0.1
OPUS_APPLICATION_VOIP = 2048
OPUS_SET_BITRATE_REQUEST = 4002

UTTERANCES = (
    (
        "en-us+m3",
        "Meet me at the north gate after the concert and bring two lanterns "
        "because the road beside the river gets very dark",
    ),
    (
        "en-gb+f3",
        "I sold the silver armour at the market this morning so we can finally "
        "afford a boat that will carry all five of us across",
    ),
    (
        "en-us+f2",
        "Watch the bridge on your left while I climb the tower and tell me "
        "as soon as anybody comes out of the forest",
    ),
    (
        "en-gb+m1",
        "Nobody in the village remembers who built the old observatory but the "
        "key is supposed to be hidden underneath the fountain",
    ),
    (
        "en-us+m7",
        "If we leave right now and follow the coast we should reach the harbour "
        "well before the next storm arrives",
    ),
)

libopus = ctypes.CDLL("libopus.so.0")
libopus.opus_encoder_create.restype = ctypes.c_void_p
libopus.opus_decoder_create.restype = ctypes.c_void_p


@dataclass
class Clip:
    """A looped sequence of 20 ms Opus packets and the mean square of each frame."""

    packets: list[bytes]
    frame_powers: list[float]


@dataclass
class Voice:
    clip: Clip
    clip_offset: int  # The clip's frame that is sent first.
    position: int  # Panning from 0 (left) to 100 (right).

    def get_packet(self, frame_index: int) -> bytes:
        return self.clip.packets[(frame_index + self.clip_offset) % len(self.clip.packets)]

    def get_power(self, frame_index: int, channel: int) -> float:
        gain = (self.position if channel else 100 - self.position) / 100
        powers = self.clip.frame_powers
        return gain**2 * powers[(frame_index + self.clip_offset) % len(powers)]


def compute_power(samples: Sequence[float]) -> float:
    """Return the mean square of samples."""
    return math.hypot(*samples) ** 2 / len(samples)


def encode_clip(samples: array[int]) -> Clip:
    """Encode mono 48 kHz samples at TALKER_BITRATE, with DTX disabled."""
    error = ctypes.c_int()
    encoder = ctypes.c_void_p(
        libopus.opus_encoder_create(SAMPLE_RATE, 1, OPUS_APPLICATION_VOIP, ctypes.byref(error))
    )
    if error.value:
        raise RuntimeError(f"opus_encoder_create returned error {error.value}")
    libopus.opus_encoder_ctl(encoder, OPUS_SET_BITRATE_REQUEST, TALKER_BITRATE)
    output = ctypes.create_string_buffer(1500)
    clip = Clip([], [])
    for offset in range(0, len(samples) - FRAME_SAMPLES + 1, FRAME_SAMPLES):
        frame = samples[offset : offset + FRAME_SAMPLES]
        length = libopus.opus_encode(encoder, frame.tobytes(), FRAME_SAMPLES, output, len(output))
        if length < 0:
            raise RuntimeError(f"opus_encode returned error {length} at offset={offset}")
        clip.packets.append(output.raw[:length])
        clip.frame_powers.append(compute_power(frame))
    libopus.opus_encoder_destroy(encoder)
    return clip


def decode_packets(packets: Sequence[bytes]) -> list[array[int]]:
    """Decode each 20 ms Opus packet to one interleaved stereo frame."""
    error = ctypes.c_int()
    decoder = ctypes.c_void_p(libopus.opus_decoder_create(SAMPLE_RATE, 2, ctypes.byref(error)))
    if error.value:
        raise RuntimeError(f"opus_decoder_create returned error {error.value}")
    output = ctypes.create_string_buffer(FRAME_SAMPLES * 4)
    frames = []
    for packet in packets:
        count = libopus.opus_decode(decoder, packet, len(packet), output, FRAME_SAMPLES, 0)
        if count != FRAME_SAMPLES:
            raise RuntimeError(f"opus_decode returned {count}, expected {FRAME_SAMPLES}")
        frames.append(array("h", output.raw))
    libopus.opus_decoder_destroy(decoder)
    return frames


def synthesize_speech(voice: str, text: str) -> Clip:
    """Synthesize text, resample it linearly to 48 kHz and normalize it to SPEECH_RMS."""
    wav_bytes = subprocess.run(
        ["espeak-ng", "-v", voice, "--stdout", text], check=True, capture_output=True, timeout=30
    ).stdout
    with wave.open(io.BytesIO(wav_bytes)) as reader:
        step = reader.getframerate() / SAMPLE_RATE
        source = array("h", reader.readframes(len(wav_bytes) // 2))
    gain = SPEECH_RMS / math.sqrt(compute_power(source))
    samples = array("h")
    for output_index in range(int((len(source) - 1) / step)):
        index = int(output_index * step)
        weight = output_index * step - index
        samples.append(round(gain * (source[index] * (1 - weight) + source[index + 1] * weight)))
    return encode_clip(samples)


def compute_envelope(frame_powers: Sequence[float]) -> list[float]:
    """Return the moving RMS over ENVELOPE_FRAMES; queue delays differ between talkers."""
    return [
        math.sqrt(statistics.fmean(frame_powers[index : index + ENVELOPE_FRAMES]))
        for index in range(len(frame_powers) - ENVELOPE_FRAMES + 1)
    ]


def check_mix(packets: Sequence[bytes], voices: Sequence[Voice], first_frame_index: int) -> None:
    """Raise ValueError unless packets decode to stereo whose envelope follows the panned voices."""
    if len(packets) < MAX_LAG_FRAMES:
        raise ValueError(
            f"a listener received {len(packets)} packets, expected {MAX_LAG_FRAMES} or more"
        )
    frames = decode_packets(packets)
    frame_indices = range(first_frame_index - MAX_LAG_FRAMES, first_frame_index + len(frames))
    for channel in (0, 1):
        actual = compute_envelope([compute_power(frame[channel::2]) for frame in frames])
        expected = compute_envelope(
            [sum(voice.get_power(index, channel) for voice in voices) for index in frame_indices]
        )
        correlation = max(
            statistics.correlation(actual, expected[lag : lag + len(actual)])
            for lag in range(MAX_LAG_FRAMES + 1)
        )
        if correlation < MIN_ENVELOPE_CORRELATION:
            raise ValueError(
                f"the envelope of channel {channel} has a correlation of {correlation}"
            )
    pairs = [pair for frame in frames for pair in zip(frame[0::2], frame[1::2], strict=True)]
    mid_power = compute_power([left + right for left, right in pairs])
    ratio = math.sqrt(compute_power([left - right for left, right in pairs]) / mid_power)
    if len(voices) > 1 and ratio < MIN_SIDE_TO_MID_RATIO:
        raise ValueError(f"a mix is not stereo: its ratio of side to mid is {ratio}")
