"""An in-memory `Network`. Each request has its own connection, so requests overtake each other."""

import asyncio
import contextlib
import json
import math
import re
import traceback
from collections import deque
from contextlib import aclosing, asynccontextmanager
from dataclasses import dataclass

from blockfed.codec.numpy_lossless import decode_lossless
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.model.codec import Encoding
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.home.messages import CALL_HOME, HOME_ENDPOINTS, HomeReply
from blockfed.protocol.rpc import Download, Frame, FrameHeader, Upload
from blockfed.protocol.sites import STAGE_CHUNKS, Grant
from blockfed.testing.history.probe import PRIVATE_MARKER
from blockfed.transport.http.server import STALL_TIMEOUT_SECONDS

RETRANSMISSION_SECONDS = 0.2
MAX_QUEUE_SECONDS = 8
END_OF_FRAMES = b""
CONTINUE = b"100"  # as over HTTP, an upload sends no frame before this interim reply


@dataclass(frozen=True)
class MessageFaults:
    """The probability of each fault, for each message or frame."""

    loss: float = 0  # this and everything after it in the same direction
    reset: float = 0
    delay: float = 0
    duplication: float = 0
    corruption: float = 0  # of an uploaded or a committed chunk, which have checksums


class Fabric:
    """The links between all nodes."""

    has_tunnels = True

    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.layout = None  # set by the cluster
        self.nodes = {}  # by name
        self.faults = MessageFaults()
        self.max_latency_seconds = scheduler.draw_seconds(1e-3, 5e-2)
        self.cancellation_probability = scheduler.random.choice([0, 0.5, 1])
        self.blocked_until = {}  # by source and target node
        self.closed_ports = set()  # pairs of source and target, for which `probe_port` fails
        self.ingress_rates = {}  # by node: the bytes per second of its incoming frames
        self.packet_loss = {}  # by node: the probability that a transmission must be repeated
        self._ingress_busy_until = {}
        self.home_call_ids = set()  # of those that have been sent
        self.connections = {}  # the open ones, as keys
        self.recent_uploads = deque(maxlen=8)  # of sites: (node, address, grant, frames)
        # Each takes (step name, is_reply, caller, callee, message), and may return a delay.
        self.step_observers = []
        self.frame_observers = []  # each takes (path, decompressed frame)
        self.transfer_observers = []  # each takes (path, source, target, request, that frame)
        self.round_trip_seconds = {}  # by two regions, in either order

    def draw_latency(self):
        return self.scheduler.draw_seconds(1e-4, self.max_latency_seconds)

    def get_region_latency(self, source, target):
        regions, round_trips = (source.region, target.region), self.round_trip_seconds
        return round_trips.get(regions, round_trips.get(regions[::-1], 0)) / 2

    def is_blocked(self, source, target):
        return self.blocked_until.get((source, target), 0) > self.scheduler.now

    def draw_link_delay(self, source, target, size):
        """Return the time for retransmissions, and in the target's queue."""
        delay, timeout, now = 0, RETRANSMISSION_SECONDS, self.scheduler.now
        loss = max(self.packet_loss.get(source, 0), self.packet_loss.get(target, 0))
        while loss and timeout < STALL_TIMEOUT_SECONDS and self.scheduler.draw_chance(loss):
            delay, timeout = delay + timeout, 2 * timeout
        if size and (rate := self.ingress_rates.get(target)):
            started_at = max(self._ingress_busy_until.get(target, 0), now)
            # A full queue blocks the sender, so a cancelled stream leaves no long backlog.
            self._ingress_busy_until[target] = min(
                started_at + size / rate, now + MAX_QUEUE_SECONDS
            )
            delay += started_at + size / rate - now
        return delay

    def report_step(self, *step):
        """Tell the observers about a protocol step, and return the delay of its message."""
        return sum(observe(*step) or 0 for observe in self.step_observers)

    def reset_connections(self, node):
        for connection in list(self.connections):
            if node in (connection.caller, connection.callee):
                connection.reset()


class _Stream:
    """One direction of a connection: an ordered stream of messages, frames and errors."""

    def __init__(self, fabric, source, target, relay=None):
        self.on_arrival = None
        self._fabric = fabric
        self.link = source, target
        self.relay = relay
        self._hops = [(source, relay), (relay, target)] if relay else [self.link]
        self._latency = fabric.draw_latency()
        self._latency += sum(fabric.get_region_latency(*hop) for hop in self._hops)
        self._arrival_time = 0.0
        self._items = deque()
        self._waiter = None

    def send(self, item, delay=0):
        fabric, scheduler = self._fabric, self._fabric.scheduler
        if scheduler.draw_chance(fabric.faults.delay):
            delay += scheduler.draw_seconds(0.01, 12)
        delay += fabric.draw_link_delay(*self.link, isinstance(item, Frame) and len(item.payload))
        for hop in self._hops:
            if fabric.is_blocked(*hop):  # TCP retransmits after the partition, or gives up
                delay += scheduler.random.choice([fabric.blocked_until[hop], math.inf])
                delay -= scheduler.now
        if self.relay:
            delay += max(self.relay.loop.paused_until - scheduler.now, 0)
            delay += 0 if self.relay.is_running and fabric.has_tunnels else math.inf
        if scheduler.draw_chance(fabric.faults.loss):
            delay = math.inf
        self._arrival_time = max(self._arrival_time, scheduler.now + self._latency + delay)
        if self._arrival_time < math.inf:
            scheduler.call_at(self._arrival_time, self._deliver, item)

    async def receive(self, loop, timeout):
        if not self._items:
            self._waiter = loop.create_future()
            timer = loop.call_later(timeout, self._wake_receiver)
            try:
                await self._waiter
            finally:
                timer.cancel()
            if not self._items:
                detail = f"{self.link[0].name}: no progress for {timeout:g} s"
                raise RequestTimeoutError(ErrorCode.UNREACHABLE, detail)
        if isinstance(item := self._items.popleft(), RequestError):
            raise RequestError(item.code, item.detail, item.node)
        return item

    def _deliver(self, item):
        self._items.append(item)
        self._wake_receiver()
        if self.on_arrival:
            self.on_arrival(item)

    def _wake_receiver(self):
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)


class _FrameReader:
    transferred_bytes = 0  # a frame arrives whole

    def __init__(self, stream, loop, timeout):
        self._receive = lambda: stream.receive(loop, timeout)
        self._frame = None

    async def read_header(self):
        self._frame = frame = await self._receive()
        self.transferred_bytes += len(frame.payload) if frame else 0
        return FrameHeader(frame.index, len(frame.payload), frame.encoding) if frame else None

    async def read_payload(self):
        return self._frame.payload

    async def read_checked_payload(self, spare_bytes):
        return self._frame.payload, compute_chunk_checksum(self._frame.index, self._frame.payload)


class _Connection:
    def __init__(self, fabric, caller, callee, endpoint, relay=None):
        self.caller, self.callee = caller, callee
        self.requests = _Stream(fabric, caller, callee, relay)
        self.replies = _Stream(fabric, callee, caller, relay)
        self.requests.on_arrival = self._accept
        self._fabric = fabric
        self._scheduler = fabric.scheduler
        self._endpoint = endpoint
        self._is_reset = False
        self._handler_task = None
        self._home_request = None

    def send_message(self, stream, message, delay=0):
        is_reply = stream is self.replies
        content = message if isinstance(message, RequestError | bytes) else message.encode()
        source, target = (self.callee, self.caller) if is_reply else (self.caller, self.callee)
        path = self._endpoint.path
        self._scheduler.log_event(
            source.name, "<-" if is_reply else "->", target.name, path, content
        )
        self._check_privacy(content)
        # The message is in flight when an observer injects a fault.
        was_reset = self._is_reset or self._draw_reset()
        delay += self._fabric.report_step(path, is_reply, self.caller, self.callee, message)
        if self._endpoint is CALL_HOME:
            delay += self._report_wrapped_step(message, is_reply)
        if not was_reset:
            stream.send(content, delay)

    def _report_wrapped_step(self, message, is_reply):
        """A call through a home worker is a step of its own endpoint too, without its repeats."""
        if not is_reply:
            self._home_request = message
            if message.call_id in self._fabric.home_call_ids:
                return 0
            self._fabric.home_call_ids.add(message.call_id)
            message = message.original
        elif isinstance(message, HomeReply):
            if not message.message_json:
                return 0
            fields = json.loads(message.message_json) | json.loads(message.shared_json or "{}")
            message = HOME_ENDPOINTS[self._home_request.path].reply_type.decode(json.dumps(fields))
        path = self._home_request.path
        return self._fabric.report_step(path, is_reply, self.caller, self.callee, message)

    async def send_frames(self, stream, frames, request=None):
        """Return the frames that were sent, decompressed."""
        sent_frames = []
        async for frame in frames:
            sent_frames.append(self._decompress_frame(frame, request))
            payload = bytearray(frame.payload)
            self._check_privacy(sent_frames[-1].payload)
            for observe in self._fabric.frame_observers:
                observe(self._endpoint.path, sent_frames[-1])
            for observe in self._fabric.transfer_observers:
                observe(self._endpoint.path, *stream.link, request, sent_frames[-1])
                if stream.relay:  # whose region must be allowed too, although it reads nothing
                    observe(
                        self._endpoint.path, stream.link[0], stream.relay, request, sent_frames[-1]
                    )
            is_checksummed = not re.search("accumulators|sums", self._endpoint.path)
            if is_checksummed and self._scheduler.draw_chance(self._fabric.faults.corruption):
                payload[:1] = [payload[0] ^ 1] if payload else [1]
            if not (self._is_reset or self._draw_reset()):
                stream.send(frame._replace(payload=memoryview(payload)))
        return sent_frames

    def _decompress_frame(self, frame, request):
        """Return a copy of `frame`. That of an update's chunk names its encoding."""
        index, payload, encoding = frame
        if isinstance(request, Grant):
            chunk, declared = self._fabric.layout.chunks[index], request.declaration.encoding
            encoding = encoding or chunk.infer_legacy_encoding(declared, len(payload))
            if encoding is Encoding.LOSSLESS:
                with contextlib.suppress(ValueError):  # a worker forwards corrupted frames
                    values = decode_lossless(payload, chunk.value_count)
                    return Frame(index, values.tobytes(), Encoding.FLOAT32)
        return Frame(index, bytes(payload), encoding)

    def end_frames(self):
        if not self._is_reset:
            self.requests.send(END_OF_FRAMES)

    def reset(self):
        if not self._is_reset:
            self._is_reset = True
            self._scheduler.call_later(0, self._send_resets)

    def close(self, is_complete):
        del self._fabric.connections[self]
        if not is_complete:
            self.reset()

    def _send_resets(self):
        for stream, peer in ((self.requests, self.caller), (self.replies, self.callee)):
            if peer.is_powered:
                stream.send(RequestError(ErrorCode.UNREACHABLE, f"{peer.name}: connection reset"))

    def _draw_reset(self):
        if self._scheduler.draw_chance(self._fabric.faults.reset):
            self.reset()
        return self._is_reset

    def _check_privacy(self, content):
        if not isinstance(content, RequestError) and PRIVATE_MARKER in content:
            self._scheduler.record_failure(
                self.caller.name, "P8: a private block is on the network"
            )

    def _accept(self, item):
        self.requests.on_arrival = self._cancel_handler_on_reset
        if isinstance(item, RequestError):
            return
        if self.callee.is_running:
            self._handler_task = self.callee.loop.create_task(self._serve(self.callee.loop))
        elif self.callee.is_powered:
            detail = f"{self.callee.name}: connection refused"
            self.replies.send(RequestError(ErrorCode.CONNECTION_REFUSED, detail))

    def _cancel_handler_on_reset(self, item):
        is_reset = isinstance(item, RequestError) and self._handler_task
        if is_reset and self._scheduler.draw_chance(self._fabric.cancellation_probability):
            self._handler_task.cancel()

    async def _serve(self, loop):
        try:
            reply = await self._run_handler(loop)
        except RequestError as error:
            reply = RequestError(error.code, error.detail, error.node)
        except Exception:
            self._scheduler.record_failure(self.callee.name, traceback.format_exc())
            return
        if not loop.is_dead:
            self.send_message(self.replies, reply)

    async def _run_handler(self, loop):
        router, peer = self.callee.service.router, self.caller.peer
        endpoint, handler = router.routes[self._endpoint.path]
        content = await self.requests.receive(loop, 0)
        await router.throttle_request(peer, endpoint)
        router.authorize_peer(peer, endpoint)
        router.admit_message(peer, content)
        request = endpoint.request_type.decode(content)
        if isinstance(endpoint, Upload):
            if not self._is_reset:
                self.replies.send(CONTINUE)
            frames = _FrameReader(self.requests, loop, STALL_TIMEOUT_SECONDS)
            return await handler(peer, request, frames)
        if isinstance(endpoint, Download):
            async with aclosing(handler(peer, request)) as frames:
                await self.send_frames(self.replies, frames, request)
            return END_OF_FRAMES
        return await handler(peer, request)


class SimulatedNetwork:
    """The `Network` of one process."""

    def __init__(self, fabric, node, relay=None):
        self._relay = relay  # the address of a replica that forwards every connection
        self._fabric = fabric
        self._node = node
        self._loop = node.loop

    def open_tunnel(self, relay):
        return SimulatedNetwork(self._fabric, self._node, relay)

    async def call(self, address, endpoint, request, timeout):
        return await self.upload(address, endpoint, request, None, timeout)

    def has_long_path(self):
        return False

    async def probe_port(self, address, timeout):
        fabric, target = self._fabric, self._fabric.nodes[address.node]
        link = self._node, target
        if (
            link in fabric.closed_ports
            or fabric.is_blocked(*link)
            or fabric.is_blocked(*link[::-1])
        ):
            await asyncio.sleep(timeout)
            return False
        return target.is_running

    async def upload(self, address, endpoint, request, frames, timeout):
        connection, content = self._connect(address, endpoint, request), None
        try:
            if frames is not None:
                await connection.replies.receive(self._loop, timeout)  # CONTINUE
                sent_frames = await connection.send_frames(connection.requests, frames, request)
                if endpoint is STAGE_CHUNKS:
                    self._fabric.recent_uploads.append((self._node, address, request, sent_frames))
                connection.end_frames()
            content = await connection.replies.receive(self._loop, timeout)
        finally:
            connection.close(is_complete=content is not None)
        return endpoint.reply_type.decode(content)

    @asynccontextmanager
    async def download(self, address, endpoint, request, timeout):
        connection, is_complete = self._connect(address, endpoint, request), False
        try:
            yield _FrameReader(connection.replies, self._loop, timeout)
            is_complete = True
        finally:
            connection.close(is_complete)

    def _connect(self, address, endpoint, request):
        fabric, scheduler = self._fabric, self._fabric.scheduler
        ends = self._node, fabric.nodes[address.node]
        relay = self._relay and fabric.nodes[self._relay.node]
        connection = _Connection(fabric, *ends, endpoint, relay)
        fabric.connections[connection] = None
        if self._loop.is_dead:  # it crashed during the running callback
            connection.reset()
        connection.send_message(connection.requests, request)
        if not isinstance(endpoint, Upload) and scheduler.draw_chance(fabric.faults.duplication):
            duplicate = _Connection(fabric, *ends, endpoint, relay)
            duplicate.send_message(duplicate.requests, request, scheduler.draw_seconds(1e-3, 12))
        return connection
