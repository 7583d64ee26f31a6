# A FIX venue's unusable TLS file raised no alarm

**Found by.** A review of the certificates' monitoring.

**Cause.** A session reads `tls_ca_file` and its client certificate only when it connects, and logged a failure. The next start of the gateway would have failed.

**Fix.** The certificate monitor reads those files too.

**Cost.** Each file is parsed once a second, on the monitor's thread.

**Test.** `CertificateMonitorTest.unusableCaFileOfAFixVenueIsAlarm`.
