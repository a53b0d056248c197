"""What every replica and worker serves to monitoring systems."""

from blockfed.protocol.rpc import Empty, Page, Role

GET_METRICS = Page("/metrics", {Role.MONITOR, Role.OPERATOR}, Empty)
# A node may probe itself with its own certificate.
GET_HEALTH = Page("/health", {Role.MONITOR, Role.OPERATOR, Role.REPLICA, Role.WORKER}, Empty)
