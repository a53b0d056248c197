"""Typed messages, endpoints and reason codes. No I/O.

docs/protocol.md describes the endpoints of a round. These are a site's others, as request -> reply:

- `/v1/regions` (coordinator): `{}` -> Each region's `name`, `probe_addresses` and `replica_names`
- `/v1/statistics` (coordinator): `StatisticsReport` -> Empty
- `/v1/error` (coordinator): `error_class` -> Empty
- `/v1/masking` (coordinator, with secure aggregation): `{}` -> The weight multiplier, weight limit,
  weight capacity, bounds and `wide_chunks` for one masked update
- `/v1/update/find` (coordinator): `base_number`, `waits_for_commit` -> The
  `update_id` of the site's accepted or committed update from that base, and its `outcome`; or else
  the `voided_ids` of accepted ones that must be resent
- `/v1/update/persist` (coordinator): `declaration`, `completion`, `unreachable_workers` ->
  `is_durable`, or `plan`
- `/v1/persisted/put` (workers): That plan's grant, then frames indexed by chunk -> `{}`, once the
  owner and its mirror have synced them
- `/v1/budget/merge` (coordinator): `jobs`: each job's DP-SGD mechanism and step count -> The same,
  merged with the stored ones. A request should have at most 2,048 jobs; the reply has all.
- `/v1/evaluation/report` (coordinator): `version`, `metrics`, `example_counts` by metric ->
  `refusal`
- `/v1/version/lease` (coordinator): `lease_id`, `numbers`; none releases the lease -> The leased
  `numbers`
- `/v1/version/names` (coordinator): Nothing -> `numbers`, by name; `retained_numbers`
- `/v1/announcement` (coordinator): Nothing; sent when an offer's `announcement_digest` changes ->
  `authorities`, `replicas`
- `/v1/adoption` (coordinator): `authority_generation`, `replicas_digest` -> Nothing
- `/v1/home` (workers): One of the calls of each round, as the package `home` specifies
- `/v1/relay` (replicas): `path`, `message_json` -> `message_json`, or the leader's error
- `/v1/leader` (replicas): `node`: the presumed leader -> `node`: the leader, as soon as it is
  another one, or after 60 s
- `/v1/witness` (replicas, even without a quorum): `attestation`: the last one from `/v1/version`.
  Requests to `/v1/version` and `/v1/update` carry it too. -> `{}`
- `/v1/check/*` (replicas): The probes of `blockfed site check`
"""
