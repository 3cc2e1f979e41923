package verification

const openSessionTest = "TestW6ChannelAuthenticatesOnlyTransactionOfAdmittedOpenSession"

// authenticationMutations each remove one check of W6.
var authenticationMutations = []mutation{
	{
		name:      "endorsement_without_certificate",
		edits:     []edit{{"internal/protocol/channel/session.go", "membership.ComputeChainDigest(chain)", "wire.Digest{}"}},
		detectors: []detector{{"internal/protocol/channel", "TestEndorsementCoversOnlyItsOwnCertificate", "R1 violated"}},
	},
	{
		name:      "request_cached_before_authentication",
		edits:     []edit{{"internal/core/node/clients.go", "request := parsed.Request", "request := parsed.Request\nn.authenticatedRequests.AddRequest(request)"}},
		detectors: []detector{{simulatorPackage, openSessionTest, committedForgeryOutput}},
	},
	{
		name:  "invalid_signature_prepared",
		edits: []edit{{"internal/core/consensus/prepare.go", "if block.HasInvalidSignature {", "if false {"}},
		detectors: []detector{
			{simulatorPackage, "TestW6SessionDoesNotStandInForSignature", "Should not be: wire.Digest.*W6 violated"},
			{simulatorPackage, "TestW6RejectedBlockStaysRejectedAfterLogResponseAndRestart", "no client signed.*W6 violated"},
		},
	},
	{
		name:      "rejected_block_logged",
		edits:     []edit{{"internal/core/consensus/prepare.go", "if block.HasInvalidSignature {", "if block.HasInvalidSignature {\nc.saveBlocks([]*operation.Block{block})"}},
		detectors: []detector{{simulatorPackage, "TestW6RejectedBlockStaysRejectedAfterLogResponseAndRestart", "no client signed.*W6 violated"}},
	},
	{
		name:      "rejected_block_discarded",
		edits:     []edit{{"internal/core/consensus/block_store.go", "c.blocks.add(block)", "if !block.HasInvalidSignature {\nc.blocks.add(block)\n}"}},
		detectors: []detector{{consensusPackage, "TestW6TipWithInvalidSignatureIsPrepared", "W6 violated"}},
	},
	{
		name: "request_digest_without_signature",
		edits: []edit{
			{"internal/protocol/operation/request.go", "bodyDigest[:], message.Signature))\n", "bodyDigest[:]))\n"},
			{"internal/protocol/operation/request.go", "bodyDigest[:], message.Signature)), entries", "bodyDigest[:])), entries"},
		},
		detectors: []detector{{"internal/cli/backup", "TestReleasedBackupAndReceiptVerify", "the signatures cover another request"}},
	},
}

// committedForgeryOutput matches both reports of a committed forged block. The subtests of openSessionTest run in map
// order, and the first one determines whether the invariant checker or the digest assertion fails.
const committedForgeryOutput = "(no client signed|Should not be: wire.Digest).*W6 violated"
