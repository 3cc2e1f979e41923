# Epoch chains in files, and pruning of epochs

Neither is built: time ran out. These constraints come from reading the code. `TestKeysOfUnrelatedEpochsCertifyNoCheckpoint` reproduces triage-3.

**Epoch chains.** `node.KeyRequest` and `CertificateRequest` gain the current epoch's digest and the new generation, which the issuer writes into the subject. A file carries the epochs from the
earliest named one to its own. The verifier checks the digests, that no generation decreases, and that each signer's generation is its certificate's.

- The certificates, not `format_version`, must select the weaker check, or a forger selects it.
- `recertifyActiveKey` must repeat the claim. Clients see that certificate, so one without a claim would downgrade its key.
- Keys of a genesis record or a restore approval are certified before the cluster ID exists, and can name no epoch. They need a claim of their own.
- Retired keys of earlier releases stay usable in a file unless something trusted bounds them, such as the first epoch of revision 3 in the trust file.
- M8 lets each company end an epoch every second, so one rotation interval can hold thousands of epochs. The chain needs its own size limit and a paged query.

**Pruning.** It should follow the above, because a generation in the certificate can replace the record that keeps a key from entering the log twice.

- Expiry cannot replace that record: log time can move backward (O8), and a recertified key outlives the certificate in its record.
- `CheckBinding` accepts a key without a record (K4), so it must compare generations too.
- `MarshalReceipt` reads a past epoch and its certificates, so the retention bounds how late a receipt can be saved.
- `CheckReceiptEpoch` needs an old epoch's digest and its successor's `parent_sequence`. Snapshot transfer needs the whole epoch of the head block.
