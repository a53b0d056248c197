"""What every replica and worker serves to monitoring systems."""

from blockfed.model.record import Record
from blockfed.protocol.rpc import Call, Empty, GetEndpoint, Role


class Usage(Record):
    """The totals and peaks of one process since it started."""

    started_at: float  # in Unix time; it distinguishes a restarted process
    cpu_seconds: float  # with its children, such as a replica's etcd member
    peak_rss_bytes: int
    peak_staged_disk_bytes: int


GET_USAGE = Call("/v1/usage", {Role.OPERATOR}, Empty, Usage)
GET_METRICS = GetEndpoint("/metrics", {Role.MONITOR, Role.OPERATOR}, Empty)
# A node may probe itself with its own certificate.
GET_HEALTH = GetEndpoint("/health", {Role.MONITOR, Role.OPERATOR, Role.REPLICA, Role.WORKER}, Empty)
