# Networks in access lists matched no `attach`, and no link-local client

**Found by** an independent tester (a model), on real processes.

**How it showed.** An unforced `volume access --writers 0.0.0.0/0,::/0` cut a connected `attach` off. A client at `fe80::5` matched neither `::/0` nor `fe80::/10`.

**Cause.** A gateway judged `attach` by its name alone, and kept an address's zone, which no network contains.

**Fix.** One type, `cluster.Caller`, has the certificate and the bare address for both kinds of client, and one function judges it for gateways and for the log.

**Test.** `sim` `TestAChangeOfAccessFencesNobodyElse`; `cluster` `TestTheEntryThatFitsACallerBestDecides`.

**Cost.** A listed network now also lets in the workstations there that use `attach`.
