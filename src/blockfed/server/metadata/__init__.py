"""The etcd client, member supervision and leader election."""
