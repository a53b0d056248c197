"""The code that runs at a hospital: enrollment, policy, the outbox and uploads.

docs/storage.md lists the files of a site's directory that need a backup. These can be replaced:

- `ca.pem`, `credential.pem`, `connection.json`: The site's identity. If lost: the operator invites
  it again.
- `profile.json`, `profile-copy.json`: The pinned schema, twice. If lost: the next schema is pinned,
  with a warning.
- `private.conflict-*`: A module's private blocks that the saved ones replaced. No job reads them.
- `private.steps`: From releases up to 0.4.1. No job reads it.
- `progress*`, `unsubmitted*`: Training that the last job left. If lost: it is lost.
- `outbox/`; from 0.3.1, `fallback-outbox/`: Updates without a final outcome. If lost: they may not
  count, and the next update may wait until they are stale.
- `dropped-updates`, `refused-updates`, `masked-updates.json`, `update-contents.json`: Recent
  updates' IDs. If lost: an update may wait, be offered again, or be refused as a duplicate.
- `finished-callback`: Tells a process that its spawned ranks saw the study's end. If lost: its
  callback's `is_finished` is false.
- `upload-seconds`: The last upload's duration. If lost: the next update may count a round later.
- `highest-version.json`, `attestation.json`: The highest version seen, and its proof. If lost: a
  fork or an old disk goes undetected once.
- `code/STUDY/bundles/`, `jobs/`: Fetched training code, and the files of the running job. If lost:
  the code is fetched again, and the job restarts.
- `cache/`, `constants/`: The last version, and the downloaded chunks of the frozen base. If lost:
  it is downloaded again.
"""
