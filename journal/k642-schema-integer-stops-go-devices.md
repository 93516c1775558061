# K642: `7.0` passes the schema and stops the example's Go reducer

Status: open

**Found** in 0.4.0 by an independent tester of outside services. No fix has been tried.

**Script.** [`services/schema-integer-stops-go-devices`](../repro/reducers/schema-integer-stops-go-devices/README.md) shows it, and its page has the steps and the cause.
