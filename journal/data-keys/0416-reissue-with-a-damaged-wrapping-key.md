# A damaged wrapping key file stopped `company reissue`

**Found by** a model tester, as a lead.

**Cause.** `reissue` now replaces the wrapping key too, which required every earlier key to decode. A stolen CA could not be replaced meanwhile.

**Fix.** It and `replace-wrapping-key` copy the damaged content to `NAME.damaged-TIME`, warn, and keep the intact keys. It costs nothing.

**Test.** `TestReissueKeepsIntactKeysOfDamagedFile`.
