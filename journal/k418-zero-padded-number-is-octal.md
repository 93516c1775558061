# K418: the command line reads a zero-padded number as octal

Status: fixed

**Found** by an independent tester of the operator's tools. With a number as `printf %06d` writes it, `export --until-seq 000100` succeeded with 64 events, and `mark-event STORE 000100 --yes` marked event 64. `--after-seq` and `--base-seq` are read the same way. Release 0.2.0 does the same.

**Cause.** The parser of `newParser` in `cmd/lineal/main.go` keeps Kong's decoders for integers, which call `strconv` with base 0.

**Fix.** Every integer flag, argument and variable is decimal. The undocumented forms `0x10` and `1_000` are errors.

**Test.** `TestZeroPaddedNumbersAreDecimal`, which failed before the fix.
