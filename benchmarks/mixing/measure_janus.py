#!/usr/bin/python3
"""Measures listeners per core of Janus AudioBridge with spatial audio, and prints JSON.

Janus and its plain RTP participants run in a network namespace that has only loopback. The last two
CPUs of the affinity mask run the participants, and the others run Janus. The run fails if a decoded
mix does not follow its talkers. It needs the packages in janus_packages.txt.
"""

import argparse
import json
import math
import multiprocessing
import os
import resource
import socket
import struct
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from janus_audio import (
    FRAME_SAMPLES,
    FRAME_SECONDS,
    SAMPLE_RATE,
    UTTERANCES,
    Voice,
    check_mix,
    synthesize_speech,
)
from janus_server import (
    LOOPBACK_ADDRESS,
    enter_network_namespace,
    run_janus,
    send_audio_bridge_request,
    set_parent_death_signal,
)

PAYLOAD_TYPE = 111
RTP_HEADER = struct.Struct("!BBHII")
SILENT_PACKET = bytes.fromhex("f8fffe")
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
DRIVER_CPU_COUNT = 2
WARMUP_SECONDS = 3.0
RECEIVE_INTERVAL_SECONDS = 0.2


@dataclass
class Participant:
    index: int
    room_id: int
    rtp_socket: socket.socket
    voice: Voice | None  # None if the participant only listens.


def send_rtp_packet(participant: Participant, sequence_number: int, payload: bytes) -> None:
    participant.rtp_socket.send(
        RTP_HEADER.pack(
            0x80,
            PAYLOAD_TYPE,
            sequence_number & 0xFFFF,
            sequence_number * FRAME_SAMPLES,
            participant.index + 1,
        )
        + payload
    )


def join_participants(options: argparse.Namespace) -> list[Participant]:
    """Create the rooms and join all participants. The first members of a room talk."""
    clips = [synthesize_speech(name, text) for name, text in UTTERANCES]
    participants: list[Participant] = []
    for room_id in range(1, options.rooms + 1):
        send_audio_bridge_request(
            request="create",
            room=room_id,
            sampling_rate=SAMPLE_RATE,
            spatial_audio=True,
            allow_rtp_participants=True,
        )
        for member_index in range(options.room_size):
            index = len(participants)
            voice = None
            if member_index < options.talkers:
                clip = clips[(room_id + member_index) % len(clips)]
                voice = Voice(clip, index * 7, round(100 * (member_index + 0.5) / options.talkers))
            rtp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            rtp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            rtp_socket.bind((LOOPBACK_ADDRESS, 0))
            port = rtp_socket.getsockname()[1]
            response = send_audio_bridge_request(
                request="join",
                room=room_id,
                codec="opus",
                spatial_position=voice.position if voice else None,
                quality=options.complexity,
                bitrate=options.bitrate,
                rtp={"ip": LOOPBACK_ADDRESS, "port": port, "payload_type": PAYLOAD_TYPE},
            )
            rtp_socket.connect((LOOPBACK_ADDRESS, response["rtp"]["port"]))
            participants.append(Participant(index, room_id, rtp_socket, voice))
            # Janus starts a participant's mix only after its first inbound RTP packet.
            send_rtp_packet(participants[-1], 0, SILENT_PACKET)
    return participants


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.time()))


def start_worker(function: Callable[[], object]) -> Connection:
    """Call function in a forked process and return the pipe that delivers its result."""
    context = multiprocessing.get_context("fork")
    reader, writer = context.Pipe(duplex=False)

    def run_function() -> None:
        set_parent_death_signal()
        writer.send(function())

    context.Process(target=run_function, daemon=True).start()
    writer.close()
    return reader


def send_audio(participants: Sequence[Participant], start_time: float, end_time: float) -> None:
    """Send 50 packets/s per talker, with uniform phases."""
    talkers = [(talker, talker.voice) for talker in participants if talker.voice]
    for frame_index in range(math.ceil((end_time - start_time) / FRAME_SECONDS)):
        for talker_index, (talker, voice) in enumerate(talkers):
            sleep_until(start_time + (frame_index + talker_index / len(talkers)) * FRAME_SECONDS)
            send_rtp_packet(talker, frame_index + 1, voice.get_packet(frame_index))


def read_packets(rtp_socket: socket.socket) -> Iterator[tuple[float, bytes]]:
    """Yield the kernel's arrival time and the payload of each queued packet."""
    while True:
        try:
            packet, ancillary, _, _ = rtp_socket.recvmsg(1500, 64, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
        yield seconds + nanoseconds / 1e9, packet[RTP_HEADER.size :]


def receive_mixes(
    participants: Sequence[Participant], start_time: float, end_time: float
) -> dict[int, list[bytes]]:
    """Return the payloads that arrive from start_time to end_time, by participant index."""
    payloads: dict[int, list[bytes]] = {participant.index: [] for participant in participants}
    while True:
        poll_time = time.time()
        for participant in participants:
            for arrival_time, payload in read_packets(participant.rtp_socket):
                if start_time <= arrival_time < end_time:
                    payloads[participant.index].append(payload)
        if poll_time > end_time:
            return payloads
        sleep_until(poll_time + RECEIVE_INTERVAL_SECONDS)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_benchmark(options: argparse.Namespace) -> dict[str, float]:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[-DRIVER_CPU_COUNT:])
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    enter_network_namespace()

    with run_janus(cpus[:-DRIVER_CPU_COUNT]) as process_id:
        participants = join_participants(options)
        send_start_time = time.time() + RECEIVE_INTERVAL_SECONDS
        start_time = send_start_time + WARMUP_SECONDS
        end_time = start_time + options.seconds
        sender = start_worker(partial(send_audio, participants, send_start_time, end_time))
        groups = [participants[index::DRIVER_CPU_COUNT] for index in range(DRIVER_CPU_COUNT)]
        receivers = [
            start_worker(partial(receive_mixes, group, start_time, end_time)) for group in groups
        ]
        sleep_until(start_time)
        initial_time, initial_cpu_seconds = time.monotonic(), read_cpu_seconds(process_id)
        sleep_until(end_time)
        cpu_seconds = read_cpu_seconds(process_id) - initial_cpu_seconds
        cpu_cores = cpu_seconds / (time.monotonic() - initial_time)
        sender.recv()
        mixes: dict[int, list[bytes]] = {}
        for receiver in receivers:
            mixes.update(receiver.recv())

    for listener in (participants[1], participants[options.room_size - 1], participants[-1]):
        voices = [
            talker.voice
            for talker in participants
            if talker.voice and talker.room_id == listener.room_id and talker is not listener
        ]
        check_mix(mixes[listener.index], voices, round(WARMUP_SECONDS / FRAME_SECONDS))

    # Each listener is weighted by its delivery ratio, so overload cannot inflate the result.
    expected_count = options.seconds / FRAME_SECONDS
    served_count = sum(min(1, len(payloads) / expected_count) for payloads in mixes.values())
    byte_count = sum(len(payload) for payloads in mixes.values() for payload in payloads)
    return {
        "listeners_per_core": served_count / cpu_cores,
        "cpu_cores": cpu_cores,
        "delivery_ratio": served_count / len(mixes),
        "mix_bitrate": 8 * byte_count / len(mixes) / options.seconds,
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rooms", type=int, default=4, help="room count")
    parser.add_argument("--room-size", type=int, default=50, help="listeners in each room")
    parser.add_argument("--talkers", type=int, default=5, help="listeners who talk in each room")
    parser.add_argument("--complexity", type=int, help="of the mixes' Opus encoder; Janus uses 4")
    parser.add_argument("--bitrate", type=int, help="bit/s of the mixes; Janus lets libopus choose")
    parser.add_argument("--seconds", type=int, default=10, help="length of the measurement")
    options = parser.parse_args()
    limits = {
        "rooms": (1, 2500),
        "room_size": (2, 5000 // max(options.rooms, 1)),
        "talkers": (1, options.room_size),
        "complexity": (1, 10),
        "bitrate": (500, 512_000),
        "seconds": (2, 60),
    }
    for name, (minimum, maximum) in limits.items():
        value = getattr(options, name)
        if value is not None and not minimum <= value <= maximum:
            parser.error(f"--{name.replace('_', '-')} is {value}, expected {minimum} to {maximum}")
    if len(os.sched_getaffinity(0)) <= DRIVER_CPU_COUNT:
        parser.error(f"the affinity mask must have more than {DRIVER_CPU_COUNT} CPUs")
    return options


if __name__ == "__main__":
    print(json.dumps(run_benchmark(parse_options())))
