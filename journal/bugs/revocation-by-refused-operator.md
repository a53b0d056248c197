# A restore forgot the revocations of an operator that the restored cluster refused

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A named operator revoked a site after the last backup, and every replica's machine was lost. If that
operator had been added after the backup, or revoked since, the site counted again, although the operator's directory
was intact.

**Cause.** [The earlier fix](revocation-by-named-operator.md) repeats a revocation with the certificate of the
directory that lists it. The restored cluster refuses both kinds of operator.

**Fix.** The directory from `init` records every revoked site's credential ID before that ID becomes unavailable to it:
in `operator revoke`, and before an invitation replaces a site's record. The replicas' copies then refuse the site from
the first request on.

The revocations of an operator that was added after the backup are only in that operator's directory, so they need a
manual step: the runbook copies `revocations.json` into the new directory from `operator add`, whose first command
repeats them through the ordinary endpoint. The refused command prints that step, and `restore` asks for each
operator's `blockfed status` also if the backup has no named operator. Without the copy, the site is still readmitted.

A later test found that no command repeats an operator's own revocation. If the replicas' directories are kept outside
`federation/nodes/`, no copy lists it, so the runbook repeats `operator revoke`. `tests/known_issues/test_lost_state.py`
has an expected failure for each of the two manual steps.

**Rejected, not built.**

- Accepting revocations from an unregistered certificate: the lost history may have revoked it.
- Revoking the names in `revoked-sites/`: a named operator's directory keeps a name after a new invitation, so that
  would revoke valid sites.
- A reminder to back up after `operator add`: it does not help once the loss has happened.

**Wrong guess.** Recording in `operator revoke` alone seemed enough. After a new invitation, the registry no longer has
the revoked credential ID, which is the one that the backup readmits.

**Cost.** One more request for the registry in `operator revoke`, and in each command that invites or enrolls sites.

**Tests.** `test_site_revocation_outlasts_its_operators_revocation` and
`test_new_directory_repeats_the_revocation_of_an_unregistered_operator`.

**A regression.** Once a site is revoked, that record made invitations and enrollment raise `PermissionError` if a replica's
directory in `federation/nodes/` is read-only, or is another user's with mode 0755. A missing one, or another user's with mode
0700, is skipped. The test is `test_invitation_needs_no_writable_replica_directory`.
They now log a warning and continue. The operator's own file is written first, and its commands repeat those revocations.
