"""The state in etcd and in committed versions, and the leader's copy of it."""
