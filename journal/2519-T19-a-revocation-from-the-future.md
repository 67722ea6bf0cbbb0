# T19: A revocation made under a fast clock shut out sites that were not revoked

Component: operations. Status: current.

Found by an independent model-run test of certificates.

The authority's machine is kept offline, and its clock was two hours ahead. Once its list was in place the coordinator turned every site away, and no log said why.

`Authority.revoke` dated the list an hour before its own clock. PKIX ignores a list from the future, finds no other, and refuses every certificate. The list and each new entry are now dated from the beginning of the authority's own validity,
so no clock decides. The cost is that the list no longer tells when a certificate was revoked. `RevocationDateTest` shows it.
