"""The messages that each kind of connection may carry. Any other closes the connection."""

from gradcode.protocol.messages import (
    Blob,
    BlobRequest,
    CopyOffer,
    CopyRequest,
    Denylist,
    Dismissal,
    Drain,
    FollowerReport,
    Heartbeat,
    Hello,
    JobOffer,
    JoiningUsage,
    OwnerOrder,
    OwnerReply,
    Part,
    Probe,
    RelayDirectory,
    RelayOrder,
    RelayReport,
    ReplacedKeys,
    RevocationList,
    SpanReply,
    SpanRequest,
    StatusReply,
    StatusRequest,
    SyncReply,
    SyncRequest,
    Term,
    Total,
    UpdateOffer,
    UpdateSlice,
    WorkerOrder,
    WorkerReport,
)

SessionInput = Hello | Heartbeat | BlobRequest | SpanReply
# What a coordinator accepts from each role.
WorkerOutput = SessionInput | JoiningUsage | Probe | Drain | SyncRequest | WorkerReport | Part
RelayOutput = SessionInput | JoiningUsage | RelayReport | Term
PeerOutput = (
    SessionInput | FollowerReport | StatusRequest | OwnerReply | Total | CopyOffer | UpdateSlice
)
CoordinatorInput = WorkerOutput | RelayOutput | PeerOutput
CoordinatorOutput = (
    Heartbeat
    | Dismissal
    | RevocationList
    | JobOffer
    | RelayDirectory
    | StatusReply
    | SpanRequest
    | Blob
    | UpdateSlice
    | UpdateOffer
    | SyncReply
    | Denylist
    | ReplacedKeys
    | WorkerOrder
    | RelayOrder
    | OwnerOrder
    | Term
    | Total
    | CopyOffer
    | CopyRequest
)
# Between a relay and its clients: workers, and the children of a root.
RelayInput = Hello | Part | Term | BlobRequest | Blob
RelayClientInput = Blob | UpdateSlice | BlobRequest
