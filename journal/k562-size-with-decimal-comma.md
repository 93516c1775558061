# K562: `1,5GiB` is read as 15 GiB

Status: fixed

**Found** by an independent tester who followed the manual. `set-quota` accepted it. Script: `adoption/size-with-decimal-comma`.

**Cause.** The library removes every comma.

**Fix.** Every size flag refuses a comma, which may be a decimal or a thousands separator.

**Test.** `TestSizeWithACommaIsRefused`.
