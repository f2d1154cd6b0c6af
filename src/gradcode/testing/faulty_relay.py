"""A relay's state machine that is slow, withholds or lies as a fault file says. It does no I/O."""

from collections.abc import Callable, Sequence
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.environment import Environment, Executor, Result
from gradcode.protocol.messages import (
    LEADER,
    MergedSum,
    Message,
    Receipt,
    RelayOrder,
    RelayPlan,
    Round,
    SliceSum,
    TracedSum,
    TraceReply,
)
from gradcode.protocol.relay.core import Frame, RelayCore
from gradcode.protocol.relay.merger import SignedSum
from gradcode.schema.job import JobSpec
from gradcode.testing.effects import Timer
from gradcode.testing.faults import FaultFile, RelayFault
from gradcode.testing.victims import VictimDraw

WITHHELD_TYPES: dict[str, tuple[type[Message], ...]] = {
    "silent": (Message,),
    "withhold_sum": (SliceSum,),
    "wrong_sum_without_trace": (TraceReply, TracedSum),
    "false_receipts": (SliceSum,),
    "withhold_merge": (MergedSum,),
}


class _InterceptedEnvironment:
    def __init__(self, inner: Environment, send: Callable[[str, Message, Buffer], None]) -> None:
        self._inner, self._send = inner, send
        self.get_time, self.sign = inner.get_time, inner.sign

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        self._send(name, message, payload)

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        self._inner.submit(executor, function, callback)


class FaultyRelayCore(RelayCore):
    def __init__(
        self,
        environment: Environment,
        spec: JobSpec,
        name: str,
        faults: FaultFile,
        relay_names: Sequence[str],
        timer: Timer,
    ) -> None:
        super().__init__(_InterceptedEnvironment(environment, self._send_frame), spec)
        self._send = environment.send
        self._timer = timer
        draw = VictimDraw(faults, "relay", relay_names)
        self._faults = [
            fault
            for index, fault in draw.faults.items()
            if isinstance(fault, RelayFault) and name in draw.list_victims(index, 0)
        ]
        self._fault: RelayFault | None = None  # Of the latest plan.
        self._slices: tuple[int, ...] = ()

    @property
    def behavior(self) -> str:
        return self._fault.behavior if self._fault else ""

    def handle_message(self, message: RelayOrder) -> None:
        if isinstance(message, RelayPlan):
            active = (fault for fault in self._faults if fault.affects_version(message.version))
            self._fault, self._slices = next(active, None), tuple(message.groups_by_slice)
        elif isinstance(message, Round) and self.behavior == "false_receipts":
            arrivals = [(message.round_id, i, n) for i in self._slices for n in message.workers]
            self._send(message.dispatcher, Receipt(message.step_id, tuple(arrivals)))
        super().handle_message(message)

    def create_sum(self, header: SliceSum, total: IntegerArray) -> SignedSum:
        if self.behavior == "add_prime":
            total[0] += self.spec.code.prime
        elif self.behavior.startswith("wrong_sum"):
            total[-1] += 1
        return super().create_sum(header, total)

    def create_merged_sum(self, header: MergedSum, total: IntegerArray) -> Frame:
        if self.behavior == "wrong_merge":
            total[-1] += 1
        return super().create_merged_sum(header, total)

    def serve_blob(self, send: Callable[[Buffer], None], data: Buffer) -> None:
        """Pass to send whatever a worker gets for its download of data."""
        if self.behavior == "corrupt_downloads":
            send(bytes([data[0] ^ 1]) + bytes(data[1:]))
        elif self.behavior not in ("silent", "withhold_downloads"):
            self._deliver(partial(send, data))

    def _send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        is_merge_input = isinstance(message, SliceSum) and name != LEADER
        if is_merge_input and self.behavior == "withhold_merge_input":
            return
        if not isinstance(message, WITHHELD_TYPES.get(self.behavior, ())):
            self._deliver(partial(self._send, name, message, payload))

    def _deliver(self, send: Callable[[], None]) -> None:
        if self._fault and self.behavior == "slow":
            self._timer.call_later(self._fault.delay_s, send)
        else:
            send()
