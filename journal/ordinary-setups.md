# Faults in ordinary set-ups: the tests on 0.3.0

A test that has never failed may check nothing. So each of these was copied to 02d9d12f and run there.

| Fault | Test | Result on 0.3.0 |
|---|---|---|
| A proxy's `Retry-After: 3600` | `TestRetryAfterOfAProxyDoesNotBlockTheOtherURL` | Still connecting after 90 s |
| A server bundle with an empty `bufferutil` | `bundle.test.ts` | The commit times out |
| A replaced key with the same `kid` | `TestRotationThatKeepsTheKeyID` | Invalid signature |
| A new `kid` just after a fetch | `TestSuppressedFetchRefusesOnlyEarlierTokensForGood` | Not retryable |
| `alg` is `Ed25519` | `TestBothNamesOfEd25519AreAccepted` | The algorithm is not registered |
| An issuer's clock is ahead | `TestURLTokenOfAnIssuerWhoseClockIsAhead` | Refused |
| A new shared secret | `TestSecretIsReplacedOneNodeAtATime` | No flag for a second secret |
| A new peer authority | `TestPeerAuthorityIsReplacedWithoutARestart` | Not reloaded |
| An endpoint outlives its pod | `TestStoppingNodeServesUntilItsBalancerHasNoticed` | Connection refused |
| nginx beside the default site | `TestNginxLogsNoToken` | No request reaches a node |
| A large pipe in the image | `TestImageHasADirectoryForALargePipe` | No `/tmp` |
| The status page with paused events | `TestPausedEventsHideNoOutage` | The outage never shows |

`TestKubernetesManifestsCreateGrowAndArchiveACluster` cannot run there, because it needs `lineal init` and two newer manifests. It requires three zones in each replica set, and the manifest of 0.3.0 sets no failure domain.
