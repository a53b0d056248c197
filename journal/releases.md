# Signed releases

An export was unsigned, and `version verify` needs the running cluster. A regulator has neither, and checks years later.

| Question | Options | Choice |
|---|---|---|
| The manifest | A JSON document with sums; the output of `sha256sum` with a detached signature | The second, because `sha256sum` and `openssl` then verify it without blockfed |
| The key | The operator's credential; a new release key; the authority | The authority. A credential lasts two years and can be revoked, which an offline check cannot see. A new key would be a second one to back up. |
| Expiry | Check the certificates at the stated time; ignore them | Ignore them. The signer states the time, so the check would prove nothing. |
| An old `ca.pem` and a new release | | The existing links between generations. Each must be an authority's certificate, or a site could sign. |
| A new `ca.pem` and an old release | The new certificate lists the earlier keys; it lists the earlier releases | The keys, as URIs in the standard extension `IssuerAlternativeName` |

A list of releases would make a retired key worthless for forgery. But no server records releases, an operator's directory has copies, and a rotation's certificate is
created before the rotation starts, so true releases would be missing from it. `verify` instead reports a replaced key and prints the manifest's digest.

ECDSA accepts `(r, n - s)` beside `(r, s)`, so the signature's bytes could change without a failure. Only the lower `s` is written and accepted.
