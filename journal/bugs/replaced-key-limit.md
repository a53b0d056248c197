# Replaced keys stop a rotation of over 6,000 sites

Found by a review of the membership code, by a model. It is open.

**Symptom.** The leader holds at most 12,000 replaced keys, each until its certificate expires. With over 6,000 sites, a second renewal of every site within
that time reaches the limit. The remaining sites are refused, so `authority retire` waits. Training continues. It was shown on the leader's state, not with real sites.

**Cause.** `authority retire` keeps the replaced keys of the retired generation, although no connection accepts them any more.

**Considered, and not tried.** `retire` could drop those keys, but every replica's file and the mask service would merge them back. That needs a stored cutoff
in all three, and a generation for each key. A higher limit does not fit in [one etcd value](../capacity.md#the-site-count).

**Test.** `test_keys_of_a_retired_authority_do_not_stop_the_next_rotation` is expected to fail.
