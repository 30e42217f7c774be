# etcd trusted the operator's HTTPS authority (operator-5)

- **Found by** a model-run tester.
- **Symptom.** After `add-mixer`, etcd accepted any client certificate of the operator's authority, and the host's own certificate was gone.
- **Cause.** `WriteHostDirectory` copied the workstation's whole ca.crt and a reissued https.crt.
- **Fix.** Hosts get only the certificate that issued etcd's, and keep an HTTPS certificate of another issuer. A readiness probe of a local
  address, which carries no secret, skips verification, because the host lacks that authority.
- **Cost.** A certificate that was replaced only on the host, and not in `hosts/`, is still overwritten by the runbook's `scp`.
- **Also tried or considered.** Choosing the authority by ca.key, which would have made `keys rotate` need that key.
- **Tests.** `ResizeTest.HostsKeepTheirHttpsCertificateAndTrustOnlyTheClustersAuthority`, `ResizeTest.HostRestartsAProcessWhoseCertificateHasAnotherAuthority`.
