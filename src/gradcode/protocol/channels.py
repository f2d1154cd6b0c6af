"""The messages that each kind of connection may carry."""

from gradcode.protocol.dispatch_messages import DispatcherReport, DispatchOrder, Ping
from gradcode.protocol.messages import (
    Blob,
    BlobRequest,
    BlockRequest,
    Denylist,
    Dismissal,
    DispatcherDirectory,
    DispatcherInput,
    FollowerReport,
    Heartbeat,
    Hello,
    JobOffer,
    Part,
    Probe,
    RelayDirectory,
    RelayOrder,
    Round,
    SliceSum,
    StatusReply,
    StatusRequest,
    StepMessage,
    Subscription,
    SyncReply,
    SyncRequest,
    UpdateChunk,
    WorkerOrder,
)

CoordinatorInput = (
    Hello
    | Heartbeat
    | Probe
    | FollowerReport
    | StatusRequest
    | BlobRequest
    | Subscription
    | SyncRequest
    | StepMessage
    | DispatcherReport
)
CoordinatorOutput = (
    Heartbeat
    | Dismissal
    | JobOffer
    | RelayDirectory
    | DispatcherDirectory
    | StatusReply
    | Blob
    | UpdateChunk
    | SyncReply
    | Denylist
    | WorkerOrder
    | RelayOrder
    | DispatchOrder
    | Ping
)
RelayInput = Part | SliceSum | BlobRequest | BlockRequest | Subscription
DispatcherClientInput = Hello | Heartbeat | DispatcherInput
DispatcherOutput = Heartbeat | Round | WorkerOrder
