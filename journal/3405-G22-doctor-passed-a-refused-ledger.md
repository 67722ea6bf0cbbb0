# G22: `doctor` passed a coordinator whose ledger was refused

Component: operations. Status: current.

**Found by** an independent model-run test of the operator's tools. A coordinator without its disks answered 503 to everything, and `doctor` exited 0.

**Cause.** It read only the protocol from `/health`. **Fix.** It fails a running coordinator that neither leads nor follows. **Test.** `NodeChecksTest`.
