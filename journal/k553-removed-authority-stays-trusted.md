# K553: a node of a removed authority keeps replicating

Status: fixed

**Found** by an independent tester of operations. 30 s after its authority had left the others' `--peer-tls-ca`, a node still got new events. A reload also accepted a certificate that a start refuses. Script: `operations/removed-peer-authority-stays-trusted`.

**Cause.** Only handshakes verified certificates, and busy peer connections never end.

**Fix.** Both ends check each open connection twice a second, which costs a verification only after the file has changed. A reload checks the name and the usages of the node's own certificate, and otherwise keeps the previous one.

**Rejected.** Verifying at each check would end all connections of a cluster at the instant at which its certificates expire, and cost two signature checks for each connection.

**Cost.** The last step of a change of authority reopens the connections that began with the old certificates.

**Test.** `TestRemovedAuthorityEndsOpenConnections` and `TestUnusablePeerCertificateIsRefusedInAReload`.
